# Online import

## Problem

A marketplace could not bring its data. An import must keep existing IDs, run beside the application, survive interruptions, and end with a short pause.

## Choices

The alternatives were compared by reasoning.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Path of the rows | COPY through the proxies | Straight to the shards, as in a move: it would bypass unique claims, global indexes, cached pages and concurrent moves |
| Applying changes | Delete the changed rows and copy them again, as [moves](exact-moves.md) do for some tables | One statement for each change costs a round trip and often a cross-shard commit. It also needs an exact resume position, unchanged TOAST values, and a rule for a changed shard key |
| Snapshot of the copy | One for each range of 2,048 pages | The slot's exported snapshot dies with the command, and holds back the source's vacuum for hours. Rows that are missed or doubled between ranges are changed rows, and get replaced |
| Progress | A table in the cluster, written in each step's transaction | A file cannot commit with a COPY |
| Reading the slot | `pg_logical_slot_peek_binary_changes`, then an advance | A replication connection decodes less WAL twice, but must stay open through index builds |
| The check | Run `pg_dump`'s statements in the cluster, under savepoints | A second set of rules would drift from the real ones |
| Stopping the source | Table locks, then rejecting triggers in the same transaction | `default_transaction_read_only` needs every session killed, a client can override it, and a failed cutover would not undo it |

Deleting and copying again is idempotent, which is what makes every step resumable. A round takes 20,000 changes but reads the newest snapshot, so a
copied row can hold a unique key that an outdated row has not given up yet. Such a round is repeated with four times the changes.

## Foreign keys and triggers

They must not act on imported rows.

| Option | Verdict |
|---|---|
| Create them in the cutover | Each schema change lengthens the pause |
| Let migration users set `session_replication_role` | Client SQL must not bypass constraints. A grant for the time of the import cannot be revoked either: pooled backends could no longer reset the setting |
| A built-in user with that one privilege, whose password derives from the cluster secret | Chosen |

## Child tables

A child's bucket is the low bits of its parent's ID, and an existing ID's low bits are unrelated to its row's bucket. Storing the child with its parent would need a
hidden column or a lookup for every row. The child is therefore sharded by a hash, and the check lists the foreign key that this loses.

## Measurement

One run on a shared host: 2.1 million rows of the benchmark into 8 shards, with an idle source. The copy ran at 915,000 rows a second. All of `import start`, with the
schema, the indexes and the checksums, took 35 s, which is 60,000 rows a second and below the target of 200,000. The other phases were not timed separately.
The cutover paused writes for 34 ms.
