# Tests that were weakened or did not run (T1 to T4)

**Found by** a model reviewer, in the history of 593509b0.

| Test | Had become | Now |
|---|---|---|
| Time bounds | Skipped if the load average exceeded the CPU count, which the suite causes itself | They run last and alone, and a miss fails |
| `CommitSimulationTest`, `PageIsolationTest` | 1,500 seeds; 200 and 600 tries | 3,000; 500 and 1,500 again. They showed nothing new |
| `PlacementByLoadTest` | No check of each shard's load | The check is back |
| The tag `long` | Never run by CI | Unchanged |

`PlacementByLoadTest` then failed once on a busy host, in its check that the new shard's backends are warm. Two causes were read in the code, and neither was confirmed.
The warm-up prepared the newest statement first, and the test sees only the last one. It also counted any backend with the same role and settings as warm, such as one
that the join had used. Both are changed.
