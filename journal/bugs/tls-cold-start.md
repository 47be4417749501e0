# A cold start of TLS clients connected 171 of 430 in 40 s (K33)

**Found by** one run of three in [tls-handshakes.md](../tls-handshakes.md). A model fixer repeated that setup, on a host with a load average near 100.

| Setup | Result |
|---|---|
| 430 RPC clients, and a cold server that shares one core with five busy loops | All connected within 16 to 33 s in 13 runs of 14. In the other, 331 did within 40 s |
| The same with 860 clients | 492 to 860 within 40 s, in six runs |
| 430 libpq clients with a timeout of 3 s, and a restarted proxy on one core | All within 6 to 11 s, in three runs |

**Cause.** No livelock was seen: the server is short of CPU. It needs 6 to 10 s of CPU time for 430 clients, nearly half of it in the JIT compilers, and gets only a part of its core.
Where they were counted, 6 to 12% of the handshakes that it computed were wasted. Each repeated attempt also costs the event loop a new connection, so a slow run becomes slower.

**Wrong guess.** "Newest first" orders tasks, not connections, so new hellos could starve the last task of a started handshake. But a TLS 1.3 server has only one task for each connection.

**Fix of the same mistake elsewhere.** That starvation is possible for the second task of a full TLS 1.2 handshake, and for a node's own outgoing connections, which shared the queue with incoming ones.
Both now run first. The runs above include both versions and show no difference beyond their noise, and neither do six with TLS 1.2.

**Not built.** A backoff would save the repeated attempts, but delays the return to every restarted agent.

**Test.** `TlsHandshakesTest.runsStartedAndOutgoingHandshakesBeforeNewerOnes`. It uses the new methods, so it was not run without the fix.
