# Another local account could take an agent's socket (K18)

**Found by** the model that listed the known bugs, from journal/local-sockets.md.

**Symptom.** Any account could bind the abstract socket first. It could then relay or block the connections of proxies, and the agent could not start.

**Cause.** An abstract socket has no permissions, and its name is visible to all.

**Fix.** A client checks that the server has its own user ID before it sends a byte, and otherwise uses TCP. An agent that cannot bind the name only warns.

**Test.** `RpcTest.ignoresALocalSocketOfAnotherUser`, which needs root.

**Attempts and costs.** A proxy that runs under another account than its agent uses TCP.
