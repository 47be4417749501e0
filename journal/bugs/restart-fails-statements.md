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

## The upgrade from 593509b0, with control runs

`restart` on 4 shards, 2 agents and 2 proxies, at a load average of 50 to 80 on 32 cores. One run each; none lost a write or gave a wrong answer.

| Load | Standbys | Within one version | From 593509b0 |
|---|---|---|---|
| 18 clients that change proxy after an error | 0 | 24 closed connections | The same, 418 `53000`, and 17 `40001` in REPEATABLE READ |
| The same | 1 | 24 closed connections | The same, and 26 `40001` in REPEATABLE READ |
| `bench verify`, whose clients keep their proxy | 0 | 2,794 `08001` | 3,379 `08001` and 374 `53000` |

The connection errors of an earlier run therefore need no upgrade to occur: they are attempts to reach a restarting proxy. The other errors come from the old proxies, so the manual has steps for them.

One new agent and proxy beside an old agent and proxy survived 12 kills of shards under 49,000 transfers, and 65,000 operations of `bench verify`, with no violation. The run did not count the `WITHDRAW` steps.
With standbys, it found [another bug](upgrade-promotes-old-agent.md).
