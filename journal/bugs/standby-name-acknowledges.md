# Any server with a standby's name acknowledged commits for it

Found by a model tester: `durability/replaced_standby_acknowledges_commits`.

**Symptom.** A replaced node booted again and took its successor's slot. The successor stayed promotable without receiving WAL, and a failover lost writes.

**Cause.** `synchronous_standby_names` and the flush position used the node's name, which PostgreSQL does not keep unique.

**Fix.** The application name has the server's start time. The controller sets it on its session with that process, and the launcher resets it at every start,
because a copied disk would carry it. The controller ends a WAL sender that holds a stalled standby's slot under another name.

**Cost.** A standby reconnects once after each start. Commits do not resume after a standby's restart until a controller has released it.

**Test.** `NodeIdentityTest.copyOfAStandbyAcknowledgesNoCommit`.
