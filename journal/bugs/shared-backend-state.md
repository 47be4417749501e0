# A shared backend kept another client's state

Found by a model tester: `batching/prepared_statement_crosses_search_paths`, `batching/move_prepares_statement_under_other_search_path`,
`batching/function_keeps_other_clients_time_zone`, `batching/trigger_keeps_old_column_type`. Two of that tester's leads were real too: a schema privilege
was not checked after SET ROLE, and rolled-back DDL left a custom parameter defined.

Values were rounded by another schema's domain or a column's former type, or converted in another client's time zone.

| What a backend keeps | Fix |
|---|---|
| Prepared statements, with their parameter types | Closed when any setting changes, other than timeouts, page costs and transaction modes |
| Plans, also inside functions, with converted literals and folded calls | `DISCARD PLANS` at the same time, and after a transaction that changed a setting |
| Compiled PL/pgSQL functions, with their declared types. No command removes them | `RoutineTypes` lists the types that bodies name and the columns of tables with triggers. The backends are replaced when one changes. If a declared type name exists in several schemas, a backend that may have run that function serves one search path |
| Custom parameters that DDL has named | The backend of rolled-back DDL is closed |

Keying statements by settings only if they had a string literal was the wrong guess that this replaces. Custom parameters count too, because a
function declared IMMUTABLE may read one. Replacing the backends after every DDL, or binding every backend to one search path, would be simpler,
but a schema for each tenant would then need a new backend for most statements.

The first fix counted every word of a DECLARE section and every statement. A model tester showed that one uncalled function then cost a new backend for each transaction with
SET LOCAL search_path (`slower_than_release`), and that such a transaction still got another client's type (`function_keeps_other_clients_type_after_set_local`).
`PathDependentRoutines` now takes only unqualified type names, and only statements that can reach those functions. A transaction cannot change its backend, and PostgreSQL recompiles a function only when
its catalog row changes, so the second case first got `40001`. Now a transaction takes only a backend on which no other session may have run such a function, and prefers its session's own.
Without a bound, that cut the throughput of 300 clients to a twelfth (`tenant_trigger_reconnects_backends`). So once half of the backends are open, sessions share them again, except those that have had the `40001`.
That error therefore remains, once for each session and shard (`manySessionsShareBackendsAndFailAtMostOnce`). `changedSearchPathCausesNoErrorOnABusyShard` is expected to fail.

- **Test.** `SharedBackendTest`.
- **Cost.** When more sets of settings are active than backends exist, each change of settings plans the statements again.  Not measured.
- **Limit.** A transaction that has a backend before the DDL keeps its compiled functions, like a PostgreSQL session that has called them.
