# A cold start under load rejects statements (K21, K22, K23, K33)

**Found by** the manual, and confirmed by a model tester. Case: `stress/k22_cold_start_rejects_statements`.

**Symptom.** After `down` and `up` at 70% of the peak rate, over 600,000 statements got `53300` in 40 s. `shard add` at 83% gave errors too. Slow pages on a
global index and slow TLS logins were each seen once, on many machines.

**Cause.** After the fix of K20, the case gave 9 errors on an idle host, between its 10th and 16th second, while the backlog was draining. A run that printed
the messages showed `OverloadDetector` in the backend pool, whose 3 s of grace began while the agent was still compiling. `ConcurrencyLimiter` had the same
mistake: a backlog from the first 10,000 statements was judged as a warm one as soon as they had passed.

**Partial fix.** The agent's grace period begins once its JIT compilers are no longer busy. The proxy tolerates a backlog that began cold for 30 s.

**Still open.** The case fails after this fix: 6,283 errors at 46,490 operations a second on 6da4cd65, and 9,332 in a second run. The earlier run was at 39,937, and no run compares the two commits at one rate.
The errors now began in the 18th second. Throughput then fell to zero for seconds while most CPUs were idle, transfers took up to 45 s, and they finished in steps of 5 s, which is the limit in a backend queue.
That suggests a wait cycle through the backend pools, perhaps between cuts and transfers. 023f7ff3 collapsed in a similar way once, beside other load. Whether the later shedding or the cuts of K3 make it worse is not known.

**Cost.** A real overload of a cold process is shed later. The limit of 5 s in a queue still applies.

**Test.** `OverloadDetectorTest.gracePeriodBeginsWhenCompilationEnds` and `ConcurrencyLimiterTest.letsTheBacklogOfAColdStartDrain` use simulated time. The case itself needs
an idle host, and is not part of CI.
