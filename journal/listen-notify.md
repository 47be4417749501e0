# LISTEN and NOTIFY

## The problem

LISTEN, NOTIFY and `pg_notify` got `0A000`, and so did CREATE TRIGGER with a function that notifies, which is how most applications do it.
Backends are shared, so none can listen for a client, and PREPARE TRANSACTION refuses a transaction that has notified. The requirements were
PostgreSQL's semantics, no silent loss, no cost for clusters without notifications, no traffic between all pairs of 300 proxies, and no change of the commit protocol.

## The transport

Only the last option was built. The others were rejected on paper, and have no measurements.

| Option | Verdict |
|---|---|
| A real NOTIFY on the home shard, inside the transaction | That shard would have to be the decision shard, which changes the commit plan. PostgreSQL also serializes all notifying commits under one lock, flush included |
| An outbox table on one shard | Atomic and durable, but every notifying write becomes a cross-shard commit, and somebody must poll and delete in commit order |
| Logical messages in the change stream | Exact order, but it decodes all WAL of all shards, and its watermark adds 100 ms |
| Each proxy sends to all others | 90,000 connections, and no order between senders |
| One relay, which gets the notifications after the commit | A proxy that dies between the commit and that message loses them silently. Two updates of one row can also arrive in the wrong order, because the first proxy may be slower |
| **One relay, with an intent before the commit** | One more round trip, which is batched |

The intent solves both problems of the option before it. An intent without an outcome shows that something may be lost, and on which channels. And a transaction that
waits for another's lock sends its intent later, so the order of intents is the order that applications can observe. Deferred checks and triggers therefore run before the intent.

The first plan kept that order in the relay, where one slow commit would have stopped all channels. Each listener now keeps it, so only the listeners of that commit's channels wait.

The relay runs in the agent of the first member shard, because the read lease and the catalog already say which process that is, without ZooKeeper. The home shard
would do too, but each move of bucket 0 would then disconnect all listeners. The relay's state ends with the shard's runtime. Nothing is handed over: applications already handle
a restart of PostgreSQL, and that is what they see.

## Triggers

| Option | Verdict |
|---|---|
| Keep the refusal | Leaves out the main use |
| Replace `pg_catalog.pg_notify` on the shards | PostgreSQL calls a built-in function by its OID, so the function would have to be renamed, in catalogs that `pg_upgrade` rebuilds |
| Send a notice to the proxy | A notice follows neither an exception block nor the savepoints with which a statement is repeated |
| **Queue in transaction-local settings** | PostgreSQL itself undoes them with each subtransaction. Chunks of 8 KB keep an append's cost constant |

The proxy must read the queue before the commit, so an autocommit statement that can fire such a trigger becomes a transaction. `NotifyingNames` predicts that from the
statement's names, and errs on the side of yes. If it is ever wrong, the function fails the statement, with a condition that `WHEN OTHERS` does not catch.

Two mistakes were found by reading. The rewrite first ran where the time calls are rewritten, which a joining shard repeats on the logged text. A trigger function from an earlier release would then have
differed on the new shard. The log now has the rewritten text. And the statement's number travels as a setting, whose every change would have discarded the backend's plans.

## Measurements

The figures are in [the manual](../docs/notifications.md#speed). The host was overloaded, and the first round still includes compilation. In the second round the rates of single
notifications were 85 to 113% of PostgreSQL's, and the latency was 6 to 14 times PostgreSQL's. A NOTIFY crosses the network five more times, and each control call changes threads twice on each side.
A one-row write with a trigger is about six times slower than one without: it has a commit of its own, and one more statement. In bulk, the rate is about a quarter of PostgreSQL's. That was not profiled;
the PL/pgSQL function and JSON are the likely costs. Neither the relay's limit nor many proxies were measured.

Eight writers on two proxies inserted two rows a transaction into a table with a trigger, and one listener compared its notifications with the rows:

| Event | Rows | Received | Duplicates, or without a row | Listener |
|---|--:|--:|--:|---|
| `shard add` | 4,600 | 4,600 | 0 | Stays |
| A sender's proxy is paused for 4 s | 6,158 | 6,158 | 0 | Stays |
| A sender's proxy is killed | 9,008 | 2,960 | 0 | Disconnected |
| The only agent is paused for 6 s, and two commits end with `08007` | 2,998 | 1,802 | 0 | Disconnected |
| `shard remove` of the relay's shard | 7,982 | 4,902 | 0 | Disconnected |

A later test compared 143 scripts with PostgreSQL, and ran the same check with contended global unique keys, with cancel requests and disconnects during COMMIT, and during two changes of the shard key.
No notification was lost or duplicated. It found two errors. A SELECT of a view that calls a writing function failed with `P0004`, so such views now count as calls.
And a dump had the rewritten body, which fails in a plain PostgreSQL, so `pg_dump`'s query now gets the name `pg_notify` back.

## What remains

- A relay does not know its predecessor's intents. The sender repeats its outcome at the new relay, so a loss needs a second fault.
- Functions other than a trigger's own cannot notify. The catalog would have to record that for each function, and their calls would have to count as writes.
