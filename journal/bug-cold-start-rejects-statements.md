# A cold start under load rejects statements (K21, K22, K23, K33)

**Found by** the manual, and confirmed by a model tester. Case: `stress/k22_cold_start_rejects_statements`.

**Symptom.** After `down` and `up` at 70% of the peak rate, over 600,000 statements got `53300` in 40 s. `shard add` at 83% gave errors too. Slow pages on a
global index and slow TLS logins were each seen once, on many machines.

**Cause.** Not established. The errors begin after 9 s, which fits the end of `ConcurrencyLimiter`'s warm-up. The case's control also fails on a busy host.

**Fix.** None yet. It needs an idle host, first to see whether the fix of K20 has changed it.

**Test.** None: no deterministic form is known.
