# A crash during a transaction with over 64 subtransactions stopped writes for 11 to 18 s

Known bug K30; [failover.md](failover.md) has the cause. Both nodes waited 5 to 7 s for their watchdogs before they recovered offline.

**Fix.** A node without an upstream can get no more WAL. Its watchdog now acts once it has seen the startup process and the postmaster asleep five times, at intervals of 200 ms. A standby keeps its 5 s,
because a needless offline recovery costs it a rebuild. It can now often stream the primary's shutdown checkpoint before that.

**Limit.** PostgreSQL accepts no connection in that state, so the offline recovery and a second start remain.

**Test.** `RepeatedFailoverTest.recoversFromCrashesDuringTransactionWithManySubtransactions`.
