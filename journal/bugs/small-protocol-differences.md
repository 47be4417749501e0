# Five differences from PostgreSQL in the protocol

**Found by** a model tester (`small_protocol_differences`). The tests are in `ProtocolConformanceTest`.

| Symptom | Cause | State |
|---|---|---|
| `COPY TO` ended after the row limit of its Execute, without an error | `Portal` applied the limit to every statement | Fixed: COPY has no limit |
| EXPLAIN had the command tag `SELECT n` | Its result was built like a query's | Fixed |
| The unnamed portal sees a write through a named portal between its Bind and its Execute | Only a named portal starts at Bind | Open, not attempted. Every pipeline uses the unnamed portal, and starting it early would have to keep their groups |
| A Parse of FETCH gets `34000` before its cursor exists | Planning looks up the portal | Open, not attempted |
| A prepared statement's date or time literal follows a later `DateStyle` or `TimeZone` | The shard gets the literal's text with each execution | Fixed for date and timestamp literals, see below |

**Literals.** The first execution after such a change converts each literal that has a date, under the settings of the Parse, to its local time in ISO format with the UTC offset (`TimeLiteralConverter`).
Every date and time type reads its own part of that text, so the literal's exact type is not needed. As in PostgreSQL, a change of the search path or of the statement's columns makes it read the original text again.
The cost is up to two round trips, once for each statement that has a string with a digit.

**Regression.** A model tester (`prepared_time_literal_changes`) found that `time '040506'` was converted as a date, and stored as midnight. The first repair exempted only literals without a colon, and missed `040506+05:30`.
A literal is now left alone if its conversion would change its value as a `time`, so such a date follows the new settings (`parsedLiteralsKeepTheSettingsOfTheirParse`). That tester also saw two cases that have no test: timestamps at `24:00` or `23:59:60` are not converted,
and a literal with two types, as in `'2024-01-01' BETWEEN a_timestamp AND a_text`, is converted for both.

Still open, not attempted: arrays, ranges and rows, a `timetz` without a date, `IntervalStyle`, and statements whose length times their literal count exceeds two million (`preparedArrayLiteralKeepsTheSettingsOfItsPrepare`, expected to fail).
Nothing records the dates that were stored wrongly.
