# An escrow UPDATE hid PostgreSQL's errors

Found by a model tester: `escrow_accepts_failing_update`.

| Symptom | Cause | Fix |
|---|---|---|
| An UPDATE whose guard overflows its type, such as `quantity + 100 > 0` near the largest `int`, committed instead of `22003` | The agent evaluates guards in 64 bits | If a guard's term leaves the column's type for the value that the transaction sees, PostgreSQL runs the statement |
| With an index on `cost / quantity`, a decrement to 0 got `40001` in every retry instead of `22012` | The agent's own UPDATE signalled a missing row by a division by zero, and every `22012` became `40001` | It now signals that by a failing cast of a marker text. Other errors reach the client |

The index's error still comes when the reservation is applied, usually at COMMIT. Refusing such an index would fail every later schema change of an existing table that has one.
Taking no reservation would serialize the writers of tables whose index expressions never fail.

The first fix missed `bigint`, as another model tester found (`escrow_guard_overflows_bigint`): the sum saturates at that type's limits. PostgreSQL now also runs a statement whose term reaches one of them.

**Tests.** `EscrowTest.guardThatOverflowsItsTypeFails`, `guardThatOverflowsBigintFails` and `errorOfAnIndexExpressionIsNoSerializationFailure`.
`OpenDifferencesTest.escrowUpdateReportsTheErrorOfAnIndexExpression` is expected to fail.
