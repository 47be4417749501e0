# Reading the code against its upstream sources

## Problem

The tests compare Kiloshard with PostgreSQL on inputs that their authors thought of. They cannot find a
wrong assumption that the code and the test share. A model that wrote none of the code therefore read
it, listed what it assumes, and checked each doubtful assumption against the source or a running server.

## What was read

| Code | Checked against |
|---|---|
| `metadata`, `id`, `controller`, `cli.node` | ZooKeeper 3.9.6: `FileTxnSnapLog`, `FastLeaderElection`, `Leader`, `FourLetterCommands`, `SecurityUtils`. Curator 5.9.0: `LeaderSelector`, `PersistentWatcher`. Only the relevant passages |
| `core.{net,rpc,postgres,replication,routing}`, `pgwire`, `proxy.protocol`, `agent.backend` | Netty 4.2.21: the bytecode of `ByteToMessageDecoder`, and a run with paranoid leak detection. Message transcripts of PostgreSQL 15 and 18 |
| `sql`, the rest of `proxy` and `agent` | PostgreSQL's `publicationcmds.c` and `sequence.c`; `pg_proc` of version 18 with every trusted extension; about 200 statements written for the doubtful cases, most of them run on both a cluster and plain PostgreSQL 18 |

`bench`, `core.config`, the codecs of `core.shard` and the rest of `cli` were not read. Failover and
two-phase commit were only read, with no new experiment.

The code was read at commit df37593. Later changes to the main sources outside `bench` were read as
diffs, up to 0c3ba67.

## Wrong answers, wrong data and leaks

Each was reproduced before its fix unless the row says otherwise, and each has a regression test.

| Assumption | What upstream does | Effect | Fix |
|---|---|---|---|
| A literal and a parameter with the same text are the same value | An interval literal is parsed with the column's fields | `'5'` in an `interval day` column was stored as 0 | Such writes keep their literals |
| The proxy can decode string escapes | Invalid bytes and surrogates are errors, and `\v` depends on the version | `E'\xff'` stored U+FFFD | A shard decodes numeric escapes |
| `pg_get_expr` prints the same text in every session | It follows `DateStyle`, `IntervalStyle` and `search_path` | After any DDL under `DMY`, a default of 2 January became 1 February | The catalog prints defaults under fixed settings |
| A time printed by a session reads back in it | Version 15 reads India's `IST` as Israel's | A COPY default under `DateStyle = SQL` stored another time | ISO 8601 |
| The search path is the setting | `$user` follows SET ROLE, and a schema without USAGE is skipped | A query was routed for another table, and counted 12 of 34 rows | A shard computes any path that is not one plain name |
| A catalog change waits for the table's writers | `ALTER SCHEMA … RENAME` takes no table lock | A cached page lacked a committed row indefinitely | A write that spans a schema change invalidates its shard |
| A transaction sees its global index entries | They commit separately, after its snapshot | REPEATABLE READ missed its own row | No index lookup under a snapshot |
| Entry tables need no privileges of their own | Default privileges apply to them | Indexed values stayed readable after REVOKE | Clients cannot name them, and their keys have no statistics |
| A committed `nextval` is durable | Most calls write no WAL, and rely on a later commit on the same server | After a crash, the sequence returned 1 although 2 was acknowledged | The transaction writes a WAL record |
| A reset custom parameter is undefined again | It stays defined for the life of the backend | Other sessions read `''` instead of NULL (already known) | The pool matches backends by their defined names |
| The list of set-returning functions is complete | `hstore`, `pgcrypto` and `tablefunc` add some | Two rows got the same generated ID | Compared with `pg_proc` |
| `current_setting` has a literal argument, and no default calls it | | It returned the agent's `application_name` | The proxy passes its values; such a default is refused |
| `now` and `statement_timestamp` are never quoted | `"now"()` is the same function | It read the shard's clock | Quoted names are rewritten too |
| PL/pgSQL's `EXECUTE 'PREPARE …'` runs nothing | The string may hold several statements | A client could run unchecked SQL through `kiloshard.has_invalid_time` | Clients cannot call it |
| A moved bucket's rows stay in their pages until they are deleted | A reference table's cascade updates them, and the new version can go to any page | A row survived the deletion scan | Tables with such a foreign key get a final full scan |
| A read needs no pinned backend | `pg_current_xact_id()` assigns an ID | Two IDs in one transaction (from reading) | The call pins |
| Batched writes cannot observe their shared commit | They share `xmin` | Optimistic locking by `xmin` could miss an update (from reading) | A statement that names it runs alone |

A later reading, of the changes from 304fc04 to 545fbcd and the code around them, added these. It
relied on a running PostgreSQL 15 cluster, and reopened only ZooKeeper's source. The same model wrote the
standby removal and the advisory lock fixes in that range, so those have had no second reading.

| Assumption | What upstream does | Effect | Fix |
|---|---|---|---|
| A closed session takes no further lock | A session's locks end with it | A client that disconnected while a shard evaluated its argument left an advisory lock that nothing released | The acquisition checks for the disconnect |
| The two levels of advisory locks are independent | A session never conflicts with itself | Taking one key at both levels waited forever (already known) | Refused |
| The home shard's transaction ID is the transaction's | Any write assigns one | `txid_current_if_assigned()` was NULL after a write elsewhere | Refused |
| A grant on the commit mark sequence is invisible | `information_schema.sequences` lists what a role may use | Clients saw the sequence and could advance it | The grant is removed (no test) |

## Other mismatches

| Subject | Mismatch | Fix |
|---|---|---|
| Netty | `ByteToMessageDecoder` requests a read whenever it emits no message, so an RPC server kept reading while its replies queued | `RpcChannel` overrides `channelReadComplete` |
| Netty | The default resolver blocks the event loop during a DNS lookup (from reading) | Lookups run on another thread |
| Netty | A TLS channel stays active after `close` until close_notify is written, so a statement could follow a FATAL error (from reading). The test, written later, showed that the first fix still handled buffered login messages | The connection ignores input from then on |
| ZooKeeper | `FourLetterCommands` adds `srvr` to any configured list, and it answers without credentials | No setting removes it, so the launcher clears the list by reflection. A test fails if an upgrade changes that |
| ZooKeeper | A record above `jute.maxbuffer` closes the connection without naming the size (from reading) | `54000` at 1,000,000 bytes |
| PostgreSQL 18 | UPDATE and DELETE fail if a published table's replica identity has an unpublished generated column | Stored columns are published. A virtual one needs a primary key |
| PostgreSQL 18 | A `WITHOUT OVERLAPS` key on a reference table gave `XX000` at the first write | Refused by CREATE TABLE |
| Views | `security_barrier` was ignored, so a condition ran on a row that the view hides | Refused |
| Views | TABLESAMPLE was ignored, and a WITH query could replace a system table inside a view | Both refused |
| WITH | An unreferenced query before a write was evaluated | Skipped |
| Page cache | A page's columns are added to later writes' RETURNING, which evaluates a virtual column, so a valid INSERT failed. It also checks column privileges (from reading) | Pages with generated columns, and pages that failed, extend no write |
| Protocol | Binary COPY sent its signature in a message of its own | It shares the first row's message |
| Protocol | Parse, Describe and Flush started the idle-in-transaction timeout | Only a transaction or a portal does |
| Protocol | An error's position counted from its statement | It counts from the query |
| SCRAM | NFKC is only part of SASLprep, so some Unicode passwords could not log in | A SASLprep library |
| Planner | An expression index matches only the same expression. The guard for relative times wrapped casts to `citext`, which gave a sequential scan: 36 ms for 20,000 rows | Only casts to types that contain a time are guarded |
| Settings | `client_min_messages = error` hid the warning by which an agent notices an unreplicated commit, and did not hide the proxy's warnings | The proxy filters |
| Settings | RESET accepted unknown names. ROLLBACK TO did not undo READ ONLY on a shard that joined later | Both as in PostgreSQL |

## Left as it is

- Failover and the ID takeover read a refused connection as a stopped process. A firewall that rejects
  packets looks the same. For the ID takeover, that can break the order of IDs but not their uniqueness.
- A write inside WITH checks foreign keys before the next part runs, and cannot return version 18's `old`
  and `new`. Each gives an error that PostgreSQL does not.
- A cached page can show a committed but unacknowledged write, and then omit it until it is acknowledged.
  This is from reading: 114,656 pgbench scripts on six contended rows saw neither that nor a stale page.
- [clients.md](../docs/clients.md) states the limit on uncommitted sequence values.

The differences in EXECUTE arguments, writing cursors, COPY defaults, `application_name` and cached sequences
were left at first. [silent-differences.md](silent-differences.md) closes them.

## Suspicions that proved wrong

| Suspicion | Finding |
|---|---|
| Without a retry policy, Curator leaves an orphaned election node or loses a watch | 45 restarts of a one-member ensemble, some longer than the session timeout: one leader and a working watch after each. `SessionExpiryTest` keeps two |
| An empty member votes despite `db.autocreate=false` | It reports zxid -1, which the election ignores. The `initialize` file is deleted on use |
| Error paths leak buffers | No report at level paranoid after 200 killed, cancelled, unauthenticated or malformed connections, then 82,298 checked operations with 30 shard faults and 69 moves. None at e870a54 either, after 253,015 operations with 81 moves. TLS was off |
| The shared page cache accepts any commit counter of its lease's epoch, which an old disk could repeat | An epoch is at least the time in seconds, so a restored disk gets a new one |
| The guard for relative times breaks GROUP BY, DISTINCT ON or an ON CONFLICT target | Each ran with the expected result |
| Internal TLS does not verify host names | `TlsConfig` sets the HTTPS algorithm, and each handler gets the peer's name |
| Outer joins, windows, grouping sets, shadowing WITH queries, `char(n)` comparisons or operator precedence make routing unsound | Every such statement had PostgreSQL's answer |
