# Schema changes beside many tables

## Problem

A schema change took 0.3 s beside 100 tables and 3.3 s beside 1,000. It read all tables twice, partly in quadratic time, and stored the whole catalog on every shard. Each agent parsed it while its shard's
statements waited, and encoded it again for each proxy's event loop. The controller and ZooKeeper never see the catalog.

## Options

| Part | Rejected without building | Chosen |
|---|---|---|
| Reading the schema | Caching the previous read in the proxy: VACUUM FULL and REINDEX change file nodes without a catalog version. The relations in `pg_locks`: they are known only after the statement | A scope from the statement's identifiers and the catalog |
| Storing the catalog | A checkpoint and its changes: each checkpoint reaches all proxies in full | The document is a delta from the previous version, and a table has one row for each user table |
| Proxies | Keeping old catalogs in the agent: 400 kB of index for each version and shard at 10,000 tables (calculated) | The agent remembers the names that each version changed |

Joins and repairs still store a whole document, which is right over any previous state. So does a catalog below 64 tables. With that limit set to 0, twelve classes of DDL, move, repair and stream tests passed.
`LargeCatalogTest` compares the catalog after each partial read with that of a complete one.

The same comparison after random DDL found what the first scope missed: the tables that name a renamed relation in a `regclass` constant or as a row type, and the siblings of a new partition with a foreign key to its own table.
Such a rename now reads all tables, and such a partition all partitions.

## Measurements

`benchmarks/partitions ddl` with 2 shards. The table has the statement that creates a partition; the other three are within 40% of it, except for the last figure, where they took about 180 ms. The old build ran on an idle host (median of three runs), and the new one once
on a host at a load of 70 to 100, so only the growth is comparable.

| Tables | 01462cb1: ms | Proxy, agent and shard CPU, ms | 0ad31baa: ms | Proxy, agent and shard CPU, ms |
|--:|--:|---|--:|---|
| 100 | 390 | 355, 195, 180 | 204 | 56, 88, 67 |
| 1,000 | 3,249 | 1,115, 565, 2,725 | 244 | 39, 46, 78 |
| 10,000 | Not run | | 247 | 52, 83, 371 |

The controllers, ZooKeeper and the ID servers together used 32 to 56 ms at every size, in proportion to the elapsed time. With the scope and the stored delta alone, a change beside 3,100 tables took 0.6 s, of which the agent's complete read was most.
The scope's own gain was not timed apart.

## Left open

- Scans of `pg_class`, `pg_type` and `pg_depend`, and passes over the table list in memory, still grow with the number of tables.
- CASCADE, REVOKE, changes of existing types, functions, views and sequences, the build of a global index, and changes of a table with non-uniform partitions read all tables, at about 0.25 ms each and twice.
- Tables with triggers are always read. While a publication exists, each change describes all its tables.
- Dropping a partition reads all partitions of its table's entries.
- The deltas for proxies were tested, but not measured with 300 of them.
