# A rolling restart failed statements on a busy host (T5)

**Found by** CI: `RollingRestartTest` failed with `53000` at a load average above 100.

**Symptom.** Statements got `53000` during `restart`, although the manual promises only waits.

**Cause.** A proxy treated the planned restart of an agent as a crash. It lets statements wait 5 s for an exited agent, and a JVM on a busy host needs longer to
serve. That was read in the code; pausing the new agent gives the same error every time.

**Fix.** `restart` publishes the shards that depend on the node in ZooKeeper. While that notice stands, for at most 60 s, proxies do not count the outage
against a statement's timeout.

**Test.** `RollingRestartTest.keepsTheQuorumAndHoldsStatementsForASlowAgent`. The original test is unchanged.

**Attempts and costs.** Waiting longer after every SIGTERM was rejected: `node stop` would then occupy all of an application's connections. Proxies of 593509b0
ignore the notice, so the upgrade itself has the old limit.
