# A crash during a transaction with over 64 subtransactions stopped writes for 11 to 18 s

Known bug K30; [failover.md](../failover.md) has the cause. Each node waited 5 to 7 s for its watchdog before it recovered offline. Nothing was lost.

**Fix.** The watchdog acts after three polls, 250 ms apart, in which replay sleeps and no WAL receiver survives. That covers a node without an upstream, and one whose upstream is down or rejects it.
A receiver that is connecting to a slow primary survives, and keeps the limit of 5 s. Writes resumed after 3.8 s on a busy host.

**Failed attempt.** A short limit only for a node without an upstream gave 11.0 s. The guess that the standby would stream the primary's shutdown checkpoint was wrong: it stalled until its own watchdog acted.

**Cost.** A standby that restarts in such a transaction is rebuilt if its primary is down for 1 s instead of 5 s. A starting node is polled more often.

**Test.** `RepeatedFailoverTest.resumesWithinFiveSecondsOfACrashDuringManySubtransactions`, which now runs with the other time bounds.
