# Exporting a schema

## Problem

`pg_dump` failed through a proxy, so there was no way out. Active Record's `schema.rb` worked, and restored every table unsharded without a message.

## pg_dump

The options appear in `pg_class.reloptions`, `pg_attribute.attoptions` and `pg_get_indexdef`, from where an unmodified `pg_dump` copies them.
Its REPEATABLE READ transaction is a cut, so the data is consistent. These failures remained, in the order found:

| Failure | Fix |
|---|---|
| `pg_dump` forbids non-system views, and the options came from `kiloshard.tables` | The view is a wrapper around a function |
| LOCK TABLE counted as DDL in a read-only transaction | It is exempt |
| A reference table is created before its primary key, and `--clean` drops the key first | Allowed while `check_function_bodies` is off, as in a dump. Such a table accepts only COPY |
| The dump had the shard's own REVOKE statements on system functions: 10 errors in a restore | Proxies show those privileges as initial ones |

Writing the privileges into the shards' `pg_init_privs` would have been shorter. A change of locale dumps and restores each shard, and would have lost them.

A plain PostgreSQL rejects `WITH (shard_key = …)`, so `kiloshard.show_placement = off` hides all options. Putting the placement into comments for every tool
would need no setting, but `--no-comments` would unshard silently, and tools that compare comments with a model would report a difference.

## schema.rb

Active Record 6.1 exports no storage parameter, but it exports table comments. Refusing its queries would break `db:migrate`, which dumps after each run.
The proxy therefore recognizes the start of its one comment query and appends the placement, and COMMENT ON TABLE applies such a line. With Active Record 6.1.7,
a dump and load of sharded, child, reference and unsharded tables gave the same `kiloshard.tables`. The weakness is the match on the query's text: a version that
changes it loses the placement again, so the migration guide still recommends `structure.sql`.
