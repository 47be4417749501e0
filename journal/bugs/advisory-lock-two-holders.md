# A session-level advisory lock had two holders, or was lost needlessly

K7 was documented. Model testers found `concurrency/known_k7_advisory_lock_has_two_holders`, `concurrency/advisory_lock_lost_without_notice_in_move`,
`history/session_lock_lost_when_other_shard_is_down` and the limit of 52 locks.

| Symptom | Cause | Fix |
|---|---|---|
| A rival got the lock before the holder was disconnected | A cutover or a lost connection rolled the lock's transaction back at once | Its checks fail first. The lock stays until the proxy rolls back, or for 1 s |
| The same after a restart | A new runtime granted locks at once | It grants none for 1 s |
| The holder never noticed a move | The check followed bucket 0 to its new owner | The cutover now waits for the holder's end, and a transaction cannot follow a bucket that it has locked |
| Another shard's fault closed the session | The check waited for all fences | It waits for no fence, catalog change, cutover or queue, and ignores cancel requests |
| 52 locks stopped all transactions on the home shard | Each lock has a backend | Locks get nine tenths of those backends, and the error names the setting |

A lease that closes the session after 1.5 s without a check was rejected: any stall of that length would end a migration's lock. The agent recognizes
the calls by their text, because an agent of the previous release cannot decode a new flag.

- **Test.** `SessionLockTest`.
- **Cost.** A dead proxy's locks, and all locks after a restart, become available 1 s later.
- **Limit.** A paused or unreachable proxy cannot tell its client, as one PostgreSQL cannot. It runs no further statement of that session.

## A frozen host

A later model tester paused the home shard's primary and its agent together (`advisory_lock_has_two_holders_in_failover`). A rival had the lock for about 0.5 s before the idle holder
was disconnected, because the holder's check waited for the RPC heartbeat timeout of 3 s.

A longer grace period alone is not exact: an agent can hold a reply for 2.7 s under an expired lease, and freeze then. On a replicated home shard, the proxy now closes the session 3.5 s after it
sent the last successful check, and a new runtime grants no lock for 3.5 s. A stall of 3 s already closed the session.

- **Tests.** The two on advisory locks in `NodeIdentityTest`, and `SessionLockTest.replicatedShardGrantsNoLockUntilTheLeasesOfTheHoldersHaveEnded`. The test of the frozen host passes without the fix
  if a busy host slows the failover, so the other two check one half each.
- **Regression.** A model tester raised `failover_timeout_millis` and paused the standby, which closed the session (`standby_pause_ends_advisory_lock`). The lease now grows with that
  setting, and the grace period is 10% longer (`PausedStandbyLockTest`).
- **Cost.** By default, advisory locks of both levels wait for 3.9 s instead of 1 s after a failover, switchover or restart of a replicated home shard.

## The limit of 46 locks

Each lock had a backend. `SharedSessionLocks` now takes every lock that needs no wait on one backend, and refuses it to a second session itself, since PostgreSQL would grant it again. Such a request
uses a backend of its own as before. The deadlock detector finds the holders on the shared backend by the waiter's key. Proxies send the same calls.

Moving a lock to the shared backend after a wait was rejected, because the next waiter would get it in between. Prepared transactions would outlive a restart.

- **Test.** `LostAdvisoryLockTest`.
- **Limit.** 1,600 locks by default.

A request that had to wait needed one of 46 backends, and got `53300` after 5 s. `pg_try_advisory_lock` needed one to return false. The first fix repeated the request in the proxy. A model tester then got a deadlock that never ended,
since such a request has no edge to the holder, so it was limited to sessions without another lock or a `lock_timeout`.

Such requests now wait in the agent's `SessionLockQueue`. They move to a free backend in arrival order, and until then the first one for each key is tried on the shared backend every 20 ms. The deadlock detector has their edges, and `lock_timeout` applies.
The shared backend also answers every `pg_try_advisory_lock`, and stays leased while any request waits.

- **Tests.** `LostAdvisoryLockTest.moreRequestsThanBackendsCanWait`, `deadlockIsDetectedWhileOtherRequestsUseAllBackends` and `requestsNeedNoBackendWhileOtherRequestsUseAll`.
- **Cost.** Such a request gets a released lock up to 20 ms late.

Each holder's check was an exchange of its own on the shared backend. A model tester measured 3.3 s for them, against the lease of 3.5 s. The checks that wait together now share one exchange (`SessionLockTest.checksThatWaitTogetherShareAnExchange`).
