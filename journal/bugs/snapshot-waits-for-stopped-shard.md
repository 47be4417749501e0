# Every event loop waited 3 s for a shard that had long been stopped

**Found by** a model tester (`repeatable_read_stalls_beside_stopped_shard`), as a regression from letting a transaction's snapshot wait for a restarting shard.

**Cause.** Each event loop dates an outage from its own first failure.

**Fix.** Once one loop has waited in vain, the proxy's others do not wait until the shard has answered again.

**Test.** `ShardClientTest.eventLoopsShareThatAShardHasOutlastedARestart`.

**Costs.** A proxy that has sent the shard nothing cannot tell a stop from a restart, so its first such transactions still wait for 3 to 5 s.
