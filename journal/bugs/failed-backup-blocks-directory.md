# A `backup create` that failed on a full disk could not be repeated

**Found by** a model fixer, who ran the operator's tools with TLS and full disks.

**Symptom.** Once space was free, the same command answered that the directory was "neither empty nor a backup".

**Cause.** The first run had created two subdirectories, but not `cluster.json`.

**Fix.** Those subdirectories count as absent while they are empty, and so does the temporary file of `cluster.json`.

**Test.** `ArchiveTest.creationCanBeRepeatedAfterAFailure`.

## What passed in the same runs

| Trial, with `tls.clients` and `tls.internal` | Result |
|---|---|
| The archive fills under load, during `prune` and `shard add` | `status` names the error, and archiving continues once space is free. The points before and after restore with all rows |
| `backup restore` with 0 to 90 MB free | It fails, and leaves no file and no claim |
| `shard add` with 0 to 45 MB free; `--attach` of a server that requires TLS | The repeated command completes. Writes get `53100` meanwhile, and none is lost |
| `import start` and `cutover` from a TLS source, while the cluster's disk is full | Both complete when repeated, with equal checksums. The cutover was still retrying after 150 s, and the source accepted writes afterwards |
