# A `backup create` that failed on a full disk could not be repeated

**Found by** a model fixer, who ran the operator's tools with TLS and full disks.

**Symptom.** Once space was free, the same command answered that the directory was "neither empty nor a backup".

**Cause.** The first run had created two subdirectories, but not `cluster.json`.

**Fix.** Those subdirectories count as absent while they are empty, and so does the temporary file of `cluster.json`.

**Test.** `ArchiveTest.creationCanBeRepeatedAfterAFailure`.
