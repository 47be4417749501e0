# Exact moves

## Problem

A move changed values. Floats were rounded under `extra_float_digits = 0`, `xml` lost its declaration, and the `tsquery`
`a & (b & c)` became `(a & b) & c`, which is not equal to it. `xmloption = document` stopped a move for good, and so did 200 updates
a second of a table without a primary key: each took one scan of the target. Nothing compared the copy with the source.

## The form in which values travel

| Option | Result |
|---|---|
| Text under fixed settings | Chosen. It fixes floats, intervals and `xmloption`, but not the two output functions |
| Binary COPY and binary `pgoutput` | `xml_send` prints through the same lossy function. `regconfig` travels as an OID, `aclitem` and `isn` have no binary form, and an empty `tsquery` fails in `tsqueryrecv`, which the new test hit in a global index build |
| The raw datum, through a function declared on `byteasend` | Not built. Arrays and rows embed OIDs, and it bypasses every input check |
| `kiloshard.format_exact` | Chosen for columns that contain `xml` or `tsquery`, at any depth of domains, arrays, rows and ranges |

Reference writes shipped binary values, so their copies had the same faults. They now use text for the affected types.

Logical decoding always calls the type's own output function, so the stream cannot deliver such values at all.

## Copying changed rows again

For those tables, and for updates and deletes without a key, the stream only says which rows changed. The target deletes the rows that match a condition,
and they are copied again. Any condition that covers all old and new versions is correct, so it can be small and inexact: lists of
column values, which let an index work, and a 22-bit hash of the identity. A million changes take one scan and 512 kB.

| Alternative | Why not |
|---|---|
| Add the indexed columns to each statement's condition | One bulk UPDATE of an unindexed table would still take a scan for each row |
| A multiset of added and removed rows for each batch | Solves tables without a key, but not inexact values, so it would be a third path |
| Copy again for every table | An append-only table without an index would be scanned inside the write hold. Inserts therefore stay statements |

This needs the target to be at exactly one snapshot of the source, or a copied row can conflict with an outdated one in a unique index. A catch-up takes
the snapshot before its marker, and defers the transactions that the snapshot does not see. Waiting for a snapshot that sees everything was rejected by calculation: at
2,000 writes a second and 2 ms for a flush, about four commits are always decoded but not visible.

## Checksums

The same snapshot makes a comparison possible. It runs after the copy and before the cutover, so a difference restarts the attempt while the source
still owns the buckets. A comparison after the release would also cover the last seconds of changes, but could only report a damaged owner, and would
lose its snapshot in a crash. Those last changes have the row count check of each statement.

A reference table's foreign key action changes the target's rows independently of the stream. A difference in such a table is ignored if such
an action overlapped each of three comparisons.

## SERIALIZABLE

Reproduced at the first try by `ExactMoveTest`: T1 reads A. A moves away, T2 writes it, and it moves back. T3 reads the new A and the old B, and T1 then writes B and commits.
T1's predicate lock had stayed on the source. A cutover now drains a SERIALIZABLE transaction's read buckets like written ones. With the existing rule against
snapshots that are older than an activation, every conflict between concurrent transactions lies on one shard, where PostgreSQL sees it.

## Not reproduced

The hang of `shard add` with 1,000 reference rows of 70 kB. The copy did send 1,000 rows in each statement whatever their size, so
wider rows would exceed the limit of a reply. Batches are now cut by bytes, and the test has 1,200 rows of 250 kB.
