# An acknowledged transaction stayed locked on a healthy shard

Known bug K29, reproduced by a model tester: `durability/acknowledged_transfer_stays_locked`.

**Cause.** The client was acknowledged after the PREPAREs. After a crash, a shard could learn the outcome only from another shard, which was down.

**Fix.** `CommitCoordinator` always waits for `COMMIT PREPARED`. The case blocks that step and expects an acknowledgement, so it now ends as inconclusive.

**Cost.** One more round trip and flush for each cross-shard commit; [one-round-commit.md](one-round-commit.md) measured 3.9 to 6.4 ms for three steps against 2.7 to 3.4 ms.
A shard that stays down for 10 s after its PREPARE gives `08007` instead of success.

**Impossible.** An unacknowledged part cannot know whether an unreachable shard has prepared or decided, so it still keeps its locks.

**Test.** `InterruptedCommitTest.showsAllPartsBeforeCommitPreparedAndAcknowledgesOnlyAfterIt`.
