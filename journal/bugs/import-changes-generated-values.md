# An import changed generated values without notice

**Found by** a model tester, on 023f7ff3; also in 593509b0.

**Symptom.** After a generated column's function had been replaced on the source, the cluster held other values, and the checksums were reported as equal.

**Cause.** The cluster computes generated columns again, and the checksum omitted them.

**Fix.** The checksum includes them, and its error names the two remedies.

**Test.** `ImportSafetyTest.refusesToChangeGeneratedValues`.

**Attempts and costs.** Copying the values would need a way for a client of the proxy to write generated columns, which is a new feature. `check` cannot find
such rows without evaluating the source's functions as the import's user.
