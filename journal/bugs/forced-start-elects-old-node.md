# After `metadata force-start`, an older node served

Read in the code by a model fixer, after a model tester's lead.

**Symptom.** The forced members had an old log, whose record named an earlier primary or a standby that was released since. If the node with the newest writes was down, nothing
contradicted the record, and the older node served.

**Cause.** A controller could not tell a forced start from an ordinary one. It also took any running primary for the current one if the record had no promotable standby.

**Fix.** A forced start raises ZooKeeper's accepted epoch to the next multiple of 2^20, so every later zxid carries a generation. A controller that claims a record of an earlier
generation drops its roles. A primary with a valid lease is then adopted. Otherwise all nodes must answer, promoted ones restart, and the disks are compared.

**Rejected.** A marker record cannot be written before the first controller reads. Always waiting for all nodes would stop a degraded shard at each restart of its primary.
Terms that agents remember would miss a released standby.

**Wrong guess.** The simulation first rolled the record back in the instant after a promotion, and adopted the deposed primary under its last lease. A forced start
follows an outage of the quorum, which is longer than 450 ms.

**Regressions.** A model tester found three in the first version.

| Script | Cause | Fix |
|---|---|---|
| `force_start_elects_deposed_primary` | An agent with several nodes of the shard confirmed its lease for any of them | The request names the node (`PrimaryConfirmationTest`) |
| `degraded_primary_hangs_long_after_force_start` | A degraded primary that kept serving was never recorded again | It is (`FailureDetectionTest`) |
| `forced_member_never_rejoins` | A member that was forced beside a running quorum refused that leader's lower epoch | It passes the gate again and drops the unused epoch (`StartGateTest` covers the gate; only the script covers the restart) |

**Cost.** After a forced start, a shard that is not serving and has lost a node for good needs `shard switchover --force`.

**Limit.** Two of three members with old or empty disks, started without force while the third has no newer log, look like a healthy ensemble.

**Tests.** `NodeIdentityTest.waitsForAllNodesAfterAForcedStartWithAnOldLog`, `FailoverSimulationTest.staysSafeAndRecoversAfterForcedStartsWithAnOldRecord`, `StartGateTest`.
