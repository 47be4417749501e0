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

A model reviewer who wrote none of the fixes read every change to an existing test. `FailoverSimulationTest` had gained a directed scenario that could satisfy its random search;
the search is separate again, over 6,000 seeds for its rarest defect. The case of a cluster with only one shard is back in `DataLossRepairTest`. Two more that were lost are back, in `DataLossRepairTest` and `LifecycleTest`:
an old disk whose DDL log is ahead of the others', and an attached shard whose name is not `shard-N`.

`MoveUnderLoadTest` held a COPY's commit in a deferred check, which now runs before any part prepares. It pauses one shard instead, with the same bound. The reviewer saw that this no longer forced a rollback, so a second case also ends that shard's backend.
Running the classes of the shared cluster in one process, in both orders, showed that scripts failed after `ExplainTest`, and `InterleavingTest` after a move of bucket 0.
