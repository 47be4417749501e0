# The database's locale

## Problem

Every shard had `LC_COLLATE` and `LC_CTYPE` C, so that a proxy could merge text by comparing bytes. Only
the first is needed for that. The second made `ILIKE 'émile%'`, `upper()`, citext and text search miss rows
that the replaced database finds. Users whose database sorts by a language also got another order.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The default | `LC_COLLATE=C`, `LC_CTYPE=C.UTF-8`: Unicode case rules, and indexes and merges as fast as before | The built-in provider needs PostgreSQL 17. A language's order would make every text comparison slower and end streaming merges |
| Merging under a language's order | The planner asks a shard whether the default collation is bytewise. If not, a final query sorts each shard's first rows, as it already did for explicit collations | `java.text.Collator` or ICU4J: neither equals glibc, and ICU4J only equals the same ICU version. libc's `C.UTF-8` sorts by code point only from glibc 2.35, so it also takes the final query |
| The locale of a shard added to a cluster from 635fd07, whose file has no `locale` | The launcher asks a running shard, and the join compares locale, collation version and ICU rules | Reading a missing section as C: hand-written files for new clusters would keep the fault |
| Changing it | Dump each database into a new one, then swap by renaming | `UPDATE pg_database` and REINDEX: no second copy, but unsupported, leaves generated columns, CHECKs and partition bounds stale, and a duplicate key on the last shard would need the others undone |

Writing the configuration is the commit point of a change. Before it, only copies exist. After it, agents
refuse every shard that still differs, and the command converts those again. Standbys follow through the WAL.

## What went wrong

- The join check first ran as an ordinary read. A shard that is not yet a member has an old catalog
  version and admits only DDL, so `shard add` retried forever.
- The command first waited only until each primary had left recovery. A primary that has just been elected
  is still fenced, and with the controllers stopped its first commit never returned. It now also waits for
  a synchronous standby.

## Remaining cost

A change needs downtime proportional to the largest shard. The restore runs as the superuser, like any
restore of a dump, so it evaluates the schema's index and CHECK expressions with those rights.
