# `import cutover` succeeded on a cluster that was restored to before it

**Found by** a model tester, on 023f7ff3. The fix for repeated cutovers caused it.

**Symptom.** The command exited with 0, although the restored cluster lacked the last rows and the sequences' positions.

**Cause.** The source's mark held the import's ID, which every earlier state of the cluster shares.

**Fix.** The cutover stores a new ID in the cluster after the last changes, and marks the source with that. An earlier state is told to abort and import again.

**Test.** `ImportSafetyTest.earlierStateOfTheClusterIsNotCutOver`.

**Attempts and costs.** One more write during the source's pause.
