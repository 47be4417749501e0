# A joining shard got another schema, or none

**Found by** a model tester, on 593509b0. Cases: `growth/join_after_time_zone_change`, `growth/join_after_default_function`,
`growth/join_after_drop_of_invalid_index`.

**Symptom.** After the default time zone changed, a new shard had other partition bounds, and dropping January deleted rows of February. Two accepted statements
made every later join fail.

**Cause.** The DDL log had only the settings that the session had set, and a custom one only if the text named it. REINDEX is not logged, but the DROP of its
leftover is. Nothing compared the result of the replay.

**Fix.** An entry records the settings in effect and all custom ones, and every member runs the statement under the first member's. An entry that fails in
replay is tried again with IF EXISTS, and with the defaults of added columns set but not evaluated, which also covers existing logs. Under the catalog lock,
`SchemaComparison` then refuses a shard whose definitions differ.

**Test.** `JoinReplayTest.reproducesWhatDependedOnTheOriginalSession` and `joinsOnlyWithTheSamePartitionBounds`.

**Attempts and costs.** Comparing whole printed expressions was rejected, because PostgreSQL prints some differently after the dump and restore of `locale set`.
Only their string constants are compared. The first version also compared the indexes of TOAST tables, whose names contain OIDs, and refused a valid join.
A model tester then showed that comparing the names of unique indexes refused one after LIKE had copied an invalid index
(`join_after_like_of_invalid_index`), so only their definitions count. An
old entry still lacks its defaults, so the operator must restore them for the join.
