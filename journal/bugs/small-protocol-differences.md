# Five differences from PostgreSQL in the protocol

**Found by** a model tester (`small_protocol_differences`). The tests are in `ProtocolConformanceTest`.

| Symptom | Cause | State |
|---|---|---|
| `COPY TO` ended after the row limit of its Execute, without an error | `Portal` applied the limit to every statement | Fixed: COPY has no limit |
| EXPLAIN had the command tag `SELECT n` | Its result was built like a query's | Fixed |
| The unnamed portal sees a write through a named portal between its Bind and its Execute | Only a named portal starts at Bind | Fixed, see below |
| A Parse of FETCH gets `34000` before its cursor exists | Planning looks up the portal | Open, not attempted |
| A prepared statement's date or time literal follows a later `DateStyle` or `TimeZone` | The shard gets the literal's text with each execution | Fixed, see below |

## The unnamed portal

It now starts before a Flush, a Sync inside a transaction block, or the Execute of another portal that can write. Until then a client cannot tell when its snapshot was taken, so pipelines keep their groups.

The first attempt started it before any other message, like a named portal. A SET between its Bind and its Execute then gave the `0A000` of a cursor whose settings have changed, where the answer had been right.
That refusal remains only if a Flush, a Sync or a write precedes the SET. The test is `unnamedPortalHasTheSnapshotOfItsBind`.

## Literals

The first execution after a change of `DateStyle`, `TimeZone` or `IntervalStyle` rewrites the literals under the settings of the Parse (`TimeLiteralConverter`, `kiloshard.convert_time_literals`).
As in PostgreSQL, a change of the search path or of the statement's columns makes it read the original text again. The cost is one round trip, once for each statement that has a string with a digit.
On a busy host it took 0.07 s for an array of 10 timestamps, 1.8 s for 1,000, and 5 s for a statement with 20,000 other strings.

A shard parses the statement with each candidate misspelled in turn, and the error names its type. A candidate is a whole literal, or one element of an array, range or row. It is then printed in ISO format as that type.
An interval only gets explicit signs, because its modifier decides what its fields mean, and the error does not show that.

| Design | Outcome |
|---|---|
| One text for all date and time types: the local time with its UTC offset | The first fix. It stored `time '040506'` as midnight, skipped `24:00` and `23:59:60`, and had no form for containers and intervals |
| Replace the literal by a parameter, and read its inferred type | Not built. `GROUP BY` no longer matches an expression whose two copies have different parameters |
| The type from the error message | Chosen. Parsing stops at the literal, before any such check |

**A literal with two types.** PostgreSQL copies the left operand of BETWEEN and IN, so `'2024-01-01' BETWEEN a_timestamp AND a_text` has a timestamp and a text. The first fix converted it for both, which was a regression.
`RepeatedLiterals` now writes those comparisons out first. The items of IN without a column stay one list, because PostgreSQL gives them a common type.

**Tests.** `parsedLiteralsKeepTheSettingsOfTheirParse`, `preparedArrayLiteralKeepsTheSettingsOfItsPrepare`, `preparedIntervalKeepsTheSignsOfTheSqlStandard`.

**Still open.** A statement whose length times its candidate count exceeds 64 million is not converted. A refusal would also hit ISO dates, which are right today. Nor is a string with numeric escapes, or a literal that is compared
with a list of constants of both a time and a text type. Nothing records the dates that were stored wrongly.
