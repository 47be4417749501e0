# Two kinds of write left the copies of a reference table different

**Found by** a model tester (`reference_copies_diverge`).

| Trigger | Cause | Fix |
|---|---|---|
| `ON CONFLICT DO UPDATE` changes an input of a generated primary key | Only assigned key columns were guarded. The other copies found no row with the new key, and inserted one beside the old row | The home copy also returns the key and `xmax = 0`. The others leave out an updated row whose key they lack, so the row count differs and the write gets `0A000` |
| `SET DEFAULT` in a reference table, with a volatile default or a sequence | Each copy runs the action, and evaluated the default itself | If such a default has a function call or is an identity, the write compares the copies, and gets `0A000` if they differ |

**Rejected.** Refusing every upsert that assigns an input of the key: `SET name = excluded.name` usually keeps it. Refusing the foreign key in DDL: that does not protect an existing table, and would fail all later DDL of its cluster.

**Cost.** A write that can run such an action reads each copy of the changed tables, and needs the SELECT privilege on them.

**Damage.** Nothing records it. Compare the table's rows on each shard.

**Tests.** `InsertTest.upsertChangesNoGeneratedKeyOfAReferenceTable` and `setDefaultLeavesTheCopiesOfAReferenceTableEqual`.

**Regression.** A model tester found that the default `0::bigint` counted as computed, so the comparison needed the SELECT privilege. A number with a cast is now a constant
(`ViewPrivilegesTest.actionWithAConstantDefaultNeedsNoPrivilegeOnItsTable`). An upsert of a generated primary key reads `xmax`, and so still needs SELECT on the whole table.
