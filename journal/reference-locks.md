# Row locks on reference tables

## Problem

A row lock on a reference table was taken on one copy. `FOR UPDATE OF coupons` in a join ran on the
account's shard, so three lockers on three shards all succeeded and redeemed one coupon three times. The
KEY SHARE lock of a foreign key check was invisible to a `FOR UPDATE` on the home copy. `bench verify`
counted 77 lost updates of this kind in 155,690 operations.

Writes had the opposite fault. Each took SHARE ROW EXCLUSIVE on every copy, so writes of different rows
were serial: 185 a second on 16 shards.

## Options

| Option | Foreign key check | FOR UPDATE | Verdict |
|---|---|---|---|
| Every lock on the home copy | One more shard, and a two-phase commit, for each order that refers to a product | One shard | Rejected without building it: it taxes the most common write, and the check runs inside PostgreSQL |
| Table locks on all copies | Blocked by any locker of any row | All shards | Kept only as the fallback below |
| Shared locks on any one copy, exclusive locks on all | Unchanged | All shards | Chosen |

KEY SHARE and SHARE never conflict with each other, so every conflict has an exclusive side, and that side
meets every copy.

## Details

- The query returns each locked row's primary key as a hidden JSON column. The keys are locked on the home
  copy first and then on the others in parallel, the order that writes use too.
- A join locks its own shard's copy, and two such lockers would deadlock on each other's copies. So the
  query first runs without its locking clause, and those keys are locked beforehand. Keys that appear only
  in the real run are locked afterwards.
- A lock inside a subquery or a view cannot return its keys. Finding them by `xmax` fails for multixacts.
  Such a statement takes EXCLUSIVE on every copy, which is exact but blocks more. A write's subquery with a LIMIT [avoids that](bugs/reference-subquery-locks-table.md).
- A joining shard copies the table under a SHARE lock on the first member. Row locks do not conflict with
  that, so lockers and writers first take ROW EXCLUSIVE there.
- With row locks, a write can reach a copy on which the previous writer is still prepared. An UPDATE would
  miss that writer's inserted row. The fences of [isolation](../docs/isolation.md) make it wait, because
  the statement declares the table in its effects.
- A cursor over such a query locks all its rows when it opens.
