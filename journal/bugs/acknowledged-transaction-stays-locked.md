# An acknowledged transaction stayed locked on a healthy shard

Known bug K29, reproduced by a model tester: `durability/acknowledged_transfer_stays_locked`. It also concerns `history/partition_write_invisible_after_agent_restart`.

**Cause.** The client was acknowledged after the PREPAREs. After a crash, a shard could learn the outcome only from another shard, which was down.

**Fix.** `CommitCoordinator` waits for `COMMIT PREPARED`, so every shard that answers has committed before the acknowledgement.

**Regression.** At first, a shard that stayed down for 10 s after its PREPARE gave `08007`, although the commit was decided. Now the client is acknowledged then, and the proxy repeats the step for 10 minutes,
so the shard needs no other when it returns. `08007` remains for DDL, which no fence covers, and if no shard has committed: only a committed part is evidence against another shard's old disk.

**Before the decision.** If a shard failed during the PREPAREs of a one-round commit, the others kept their locks until it returned. But it can conclude a commit only from their answers.
So the proxy now sends `WITHDRAW`, and a part that has told no other shard that it is prepared rolls back. The client gets `40001` at once. For that, a shard no longer asks itself in an inquiry or in recovery.
The rollback takes a commit mark, because a disk without it would commit. An agent of 593509b0 reads the step as `RESOLVE`. `CommitSimulationTest` covers it.

**Cost.** One more round trip and flush for each cross-shard commit; [one-round-commit.md](../one-round-commit.md) measured 3.9 to 6.4 ms for three steps against 2.7 to 3.4 ms.
A lost reply to PREPARE now gives `40001` even if that part was prepared.

**Impossible.** A part keeps its locks if the decision shard is lost during its commit, if the proxy or the part's agent is lost together with another shard, or if each remaining part has already answered another shard. The unreachable shard may
then have committed and shown its rows, or never have prepared, and both look the same from outside. Only a standby removes that wait. `InterruptedCommitTest.rowsStayInUseWhileTheirDecisionShardIsDown` is expected to fail.

`acknowledged_transfer_stays_locked` cannot pass. It ends as inconclusive, because it blocks `COMMIT PREPARED` on all shards and expects an acknowledgement within 1 s. An agent could store the decision in its own
directory instead, but the case then restarts a shard together with its agent while the other shard is silent. Such a shard [waits for its witnesses](old-disk-serves.md), with or without a prepared transaction:
a copy of the case that lets the transfer finish first fails too. `partition_write_invisible_after_agent_restart` passes.

A second model checked that. The case is inconclusive because of this fix, not of the wait for witnesses. The copy without the block is refused until `node skip-witnesses`, and then reads the right balance
while the other shard is still silent. The wait could be dropped when the agent's own record matches the disk, but a snapshot of the whole host matches too, and would then serve half a transfer.

**Tests.** `InterruptedCommitTest`: `showsAllPartsBeforeCommitPreparedAndAcknowledgesOnlyAfterIt`, `acknowledgesDecidedCommitAndFinishesItWhenTheShardReturns` and `withdrawsPreparedPartsWhenAShardFallsSilent`.

## Kills at each step

A model fixer held a transfer at each step on real processes, by pausing a shard before COMMIT or by locking `kiloshard.decisions` on one or both shards. It then killed the proxy, an agent, a shard or all of them.
In 130 cases, with both protocols and 40 of them with standbys, every outcome matched the reply, no reader saw half a transfer, and nothing stayed prepared after 12 s.
The host was busy, so the agents were given a constant `/proc/stat` for the one-round cases.
