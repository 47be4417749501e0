# A function ran in the bucket of the wrong argument

Found by model testers: `application/callable_statement_runs_in_wrong_bucket`, `answers/out_argument_routes_to_wrong_bucket`.

**Symptom.** A function that uses sharded tables by one argument read nothing, or stored rows on a shard that did not own them. A move then deleted those rows.

**Causes.** pgjdbc passes each OUT parameter as an argument of type `void`, which PostgreSQL removes and `RoutineCalls` counted.
PL/pgSQL counts OUT arguments in `$n`, and `RoutineAnalyzer` did not.

**Fix.** The analysis gets the declared parameter types and skips void arguments. `schema.sql` reports each input argument's position.
The catalog stores the result of the analysis, so a starting proxy repeats it (`AnalysisUpgrade`) and stores a new catalog if it differs.

Marking old results as unusable was considered. It would refuse correct calls whenever an old proxy makes a schema change during a rolling restart.

**Cost.** One read of the schema at each proxy's start, if the cluster has functions, triggers, partitions, deferrable constraints or global unique keys.
The first start after an upgrade counts as a schema change, which restarts running moves.

**Tests.** `CallableStatementTest`, `routines.sql`, `ReleasedDataTest.startingProxyRepeatsTheAnalysisOfFunctions`.
