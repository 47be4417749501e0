# Major upgrades of PostgreSQL, extensions and zones

## The problem

`restart` with the programs of PostgreSQL 17 stopped a node of version 15, which then looped on `database files are incompatible with server`. The command printed no error.
Installing a newer package had the same effect on the next restart of any node, because the newest package was always chosen.

## Options

| Option | Copies of each row | Why not |
|---|--:|---|
| `pg_upgrade --link` on each primary | 0 | The shard is down meanwhile, its standbys must be rebuilt, and its slots and history are lost. Not built |
| Move to a new shard, which keeps its new name | 1 | Names appear in the configuration, in units and in dashboards. This remains the procedure on many hosts: `shard remove --to` |
| Move to a new shard and rename it | 1 | A shard's name is that of its first node, which also names a directory and replication slots. Not built |
| Rotate: each upgraded shard takes the next one's buckets | 1 + 1/N | Buckets, pinned ones too, end on another machine, and resuming needs a record of the rotation. Not built |
| **Move to a spare and back** | 2 | Chosen. It adds no mechanism that touches rows |

The command stores no state of its own. Whether the routing table has the shard and its spare, and the shard's `PG_VERSION`, determine the next step.
A directory is erased only if the routing table lacks its shard and a member's catalog agrees, as in `shard remove`.

`MajorUpgradeTest` goes from 15 to 18 under cross-shard transfers, and kills the command twice.
A manual run from 15 to 17, with standbys, an archive and an inactive replication slot, took 40 s for two shards of 10 MB. The slot then delivered each of the 1,749 rows that were inserted meanwhile once, and the last restore point had them all.
That run also showed a wrong guess: proxies cached `server_version` for their lifetime, and kept reporting 15. They now read it again when the members change.

## Configured extensions

| Option | Result |
|---|---|
| Install as superuser in `public` | A user's objects there could be called by the installation script |
| Install in `pg_catalog` | The catalog takes that schema's types and functions for built-in ones |
| An allowlist for the user's CREATE EXTENSION | Atomic, and ordered in the DDL log, but it needs a path by which client SQL gains superuser rights. Not built |
| **Install in a new schema, check, and move to `public`** | Chosen |

The planner classifies the functions of extensions by name, so an unknown aggregate would return one row for each shard. The check therefore refuses such extensions, PostGIS and pgvector among them.

## Which zone a failover prefers

The lost primary's zone would keep the primaries where the operator put them. But a zone's machines do not fail at the same instant, and for 1 to 2 s after a promotion
the new primary has the only complete copy. Promoting a node that fails in that time makes the shard wait for it. A failover therefore prefers another zone, and a switchover the same one.
The preference ranks above the WAL position, so the other standby can need `pg_rewind`. This choice is reasoned, not measured.

A standby in its primary's zone is not reported if the shard has another one elsewhere: with two zones and three copies, that is the best layout.
