# Combined reads mixed the rows of their executions

Found by a model tester: `paging/combined_read_deletes_other_rows`, `paging/combined_read_without_used_parameter`, and `clients/combined_read_crashes_proxy`, in which a
proxy read a length from inside a row and ran out of memory.

- **Symptom.** Concurrent executions got wrong pages and counts, and a DELETE with a subquery removed rows that did not match.
- **Cause.** A query that uses no parameter has no lateral reference, so PostgreSQL made it the outer side of the join. `splitRows` assumed that
  each execution's rows are consecutive.
- **Fix.** The subquery tests the execution number, which makes it lateral. `splitRows` checks each row's number, and the reads run one by one if it fails.
- **Tests.** `ReadGroupTest.queryThatUsesNoParameterReturnsOnlyItsOwnRows`, `CombinedReadsTest`.
