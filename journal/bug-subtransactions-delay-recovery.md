# A crash during a transaction with over 64 subtransactions stops writes for 11 to 18 s

Open. Known bug K30; [failover.md](failover.md) has the cause. Both nodes wait 5 to 7 s for their watchdogs before they recover offline. Nothing is lost.

**Attempt.** A node without an upstream can get no more WAL, so its watchdog acted after seeing the startup process asleep for 1 s. The primary was then back after 3 s, but writes resumed after 11.0 s
on a busy host. The guess that the standby would stream the primary's shutdown checkpoint was wrong: it stalled until its own watchdog acted, probably because a restarted node has no replication slot for it.
The change was reverted. A shorter wait on the standby would rebuild it whenever its primary is slow to answer.

**Left to try.** Create the standbys' slots in the offline recovery. The election must then handle a standby that has another node's fork.

**Test.** `RepeatedFailoverTest.resumesWithinFiveSecondsOfACrashDuringManySubtransactions` is expected to fail.
