# A cold start under load rejects statements (K21, K22, K23, K33)

**Found by** the manual, and confirmed by a model tester. Case: `stress/k22_cold_start_rejects_statements`.

**Symptom.** After `down` and `up` at 70% of the peak rate, over 600,000 statements got `53300` in 40 s. `shard add` at 83% gave errors too. Slow pages on a
global index and slow TLS logins were each seen once, on many machines.

**Cause.** After the fix of K20, the case gave 9 errors on an idle host, between its 10th and 16th second, while the backlog was draining. A run that printed
the messages showed `OverloadDetector` in the backend pool, whose 3 s of grace began while the agent was still compiling. `ConcurrencyLimiter` had the same
mistake: a backlog from the first 10,000 statements was judged as a warm one as soon as they had passed.

**First fix.** The agent's grace period begins once its JIT compilers are no longer busy. The proxy tolerates a backlog that began cold for 30 s.
A real overload of a cold process is therefore shed later. The limit of 5 s in a queue still applies.

## The collapse behind it

At higher rates the case still gave 6,000 to 9,600 errors. From the 18th second on, merchant pages were rejected; later throughput fell to zero on idle CPUs, and transfers finished in steps of 5 s.
The first guesses were the later shedding and a cycle between cuts and transfers. Both were wrong. `pg_stat_activity` showed every pool with exactly 52 backends in open transfers, and the 4 for second parts unused.

While all 8,000 connections are busy, a round trip takes over 100 ms, so thousands of transfers queue for their first backend. That alone is harmless, but it exposed three mistakes:

| Mistake | Fix |
|---|---|
| A waiting first part is already the head of its row's queue. With 3,000 of 15,000 accounts so taken, a fifth of the second parts waited behind a statement at the end of the pool's queue, while holding a backend elsewhere. Soon all backends belonged to such transactions | A part with a higher priority for backends overtakes a head that has none. At most one for each priority does, so a hot row still takes few backends (`RowQueues`) |
| Autocommit statements that need their own backend, such as pages on a cut, shared the transactions' queue. A transaction may wait there without a limit, but they were rejected, and each rejection made the proxy reject more scatters | They have their own queue, which goes first for up to half of the backends (`Purpose.STATEMENT`) |
| The deadlock detector listed a pool's 128 oldest waiters, which were first parts. The second parts in the cycle looked runnable, so only the 5 s timeout ended it | It lists the transactions that use other shards first |

Raising the head's priority instead was rejected: a first part would then take a backend that is reserved for second parts.

| Run on 32 idle cores, 4 shards, 8,000 connections | Before | After |
|---|---|---|
| Cold start at 62,000 operations a second | 8,265 errors | None |
| The case, at 70% of each run's ceiling | 9,636 errors at 57,999 | None at 61,495, and none at 66,986 |
| `shard add` at 83%, with and without ADD COLUMN (K21) | Not run | No error. The slowest transfer took 6.5 s and 1.0 s, the slowest write of one order 1.1 s and 0.4 s |

**Not reproduced.** K21, K23 and K33 were seen on 64 machines, and that size has not been run again. While a backlog drained, pages fell back to cuts, which halved the throughput for seconds; [that is fixed](overload-outlasts-slow-shard.md#the-second-cause).

**Tests.** `FullPoolTest`, whose three tests failed without these fixes. `OverloadDetectorTest.gracePeriodBeginsWhenCompilationEnds` and `ConcurrencyLimiterTest.letsTheBacklogOfAColdStartDrain` use simulated time.
The case itself needs an idle host, and is not part of CI.
