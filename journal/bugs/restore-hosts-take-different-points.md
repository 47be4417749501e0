# Hosts could restore different points

**Found by** a model tester, by reading the code.

**Symptom.** Not run on several hosts. Without `--time`, each host took the last point of an archive that was still growing, which can split transactions.

**Cause.** Nothing required a fixed point.

**Fix.** A configuration with other hosts needs a `--time` that is not after the last point.

**Test.** `RestoreTest.restoreOnSeveralHostsNeedsAFixedPoint`.

**Attempts and costs.** Deriving the shards' identities from the point would also catch different `--time` values, but would lock out clusters that 593509b0
restored once ZooKeeper loses its data.
