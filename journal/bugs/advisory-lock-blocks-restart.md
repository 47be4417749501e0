# `restart` could not complete while a session held an advisory lock

A model reviewer's lead, reproduced.

**Symptom.** With a lock that an application takes again after each disconnection, as in a leader election, `restart` failed at the home shard every time, before it reached the proxies.

**Cause.** Each session-level lock, and each wait for one, is an open transaction, and the drain waited for it.

**Fix.** After the usual 4 s, the drain of a restart or of a stopping agent ignores those transactions, and has 1 s for the rest. The holder's session is then closed as after a crash.

**Rejected.** Doing the same in `shard switchover`, which promises no client error and would end a running migration. It still refuses, and now names the lock.

**Cost.** Each such drain holds new transactions for 4 s. An agent of 593509b0 lacks the new method, and refuses as before.

**Test.** `RollingRestartTest.completesWhileSessionsHoldAndAwaitAnAdvisoryLock`.
