# An import included a skipped child table

**Found by** a model tester.

**Symptom.** With a table skipped that inherits from an imported one, its rows arrived in the parent. From `import start` on, UPDATE and DELETE of the parent failed on the source with `55000`.

**Cause.** The publication and the queries named the parent without ONLY. The child was therefore published, without a replica identity.

**Fix.** Every reference to a table that is not partitioned has ONLY (`SourceTable.formatReference`).

**Test.** `ImportSafetyTest.leavesASkippedChildByInheritanceAlone`.
