# Ordinary statements of ORMs were refused

Found by model testers, who ran Django, Hibernate and Sequelize against a cluster and one PostgreSQL.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Django's `bulk_create(update_conflicts=True)` got `54000` above 16,000 values | INSERT … SELECT runs in chunks, and a shard raises `21000` only within one | The proxy compares the conflict keys of the chunks, if equal keys have equal bytes and stay unchanged (`ConflictKey`) | `divided-inserts.sql` |
| Hibernate's UPDATE or DELETE with a join got `0A000` | It joins the target to itself by `ctid`, which differs between shards | That condition puts both sides on the row's shard, which evaluates it | `orm-statements.sql` |
| Sequelize's `findAll` with `include`, `limit` and `lock` got `0A000` | Its locking clause names a derived table | With a LIMIT there, the clause moves into that table, as in PostgreSQL | `orm-statements.sql` |
| An upsert whose rows share a global key got `0A000` if a subquery had an alias with the target's name | Any use of the name counted as a read | It counts only where a relation can stand | `divided-inserts.sql` |

**Names.** A global key with `f(a => a)` or `(address).city` beside columns of those names failed, and an upsert that assigns a column named `excluded` got `0A000`. Both scanned tokens without their context (`divided-inserts.sql`).

**Rejected.** Replacing the `ctid` join by the primary key. After a wait for a concurrent update, PostgreSQL skips the row because its `ctid` has changed, and a join by key would not.

**Cost.** An upsert of several chunks keeps its keys in the proxy, up to `intermediate_result_bytes`.

**Still refused.** FOR UPDATE of a derived table without LIMIT, which locks only the rows that the outer query keeps.
