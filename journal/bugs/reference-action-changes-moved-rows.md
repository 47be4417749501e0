# A reference table's foreign key action changed the rows that a move delivered

**Found by** a model tester. Cases: `trigger_on_target_corrupts_moved_rows`, `cascade_on_target_loses_child_rows`, `action_on_target_variants` and `reference_updates_restart_move`.

**Cause.** The action also runs on the target's copies, which can be outdated, and nothing compares them after the checksums. Such a copy has a pending change, or an ancestor has.
A change that is applied as a statement overwrites the action's effect or fails the attempt. These cases did neither:

| Symptom | Cause | Fix |
|---|---|---|
| A deleted row returned | The action's trigger changed a column by which `ChangedRows` finds the copy | Such columns are left out |
| A large value was one that its row never had | The trigger changed a TOAST value, which the stream omits if it is unchanged | Such a row is also copied again |
| A deleted row returned, or a row existed twice | The action moved the copy to another partition | The rows move through the top-level table |
| A child row was lost | It arrived before its replaced parent was copied again, and the cascade reached it through the old one | Once a parent waits for its copy, so do the later rows that an action can reach, and all deletions precede all copies |
| A valid DELETE got `23514` | Only foreign key violations became `40001` | So does any error of a constraint or trigger inside an action |
| A move never ended beside ordinary updates | Any UPDATE of the reference table counted as an action, and any UPDATE of a parent as a change of its foreign key | Both compare the columns, and count only after the checksums |

**Regressions.** The first fix copied every changed row of a table with such a trigger again, and counted INSERT triggers. A model tester (`move_with_touch_trigger`, `move_with_insert_trigger`) showed that both kept moves from ending.

**Rejected.** Comparing again after each action never ends beside steady deletes. An action cannot be given a bucket filter, since it ignores row security. A trigger that skips copies would lock each table at each move.

**Cost.** If an UPDATE trigger can assign the primary key, and changed rows are copied again, a reference DELETE after the checksums restarts the attempt. Leaving that key out of `ChangedRows` copied a whole shard key at each catch-up.
Any DDL restarts the moves of the third case. During a move, an action's real error can be `40001` too.

**Damage.** Nothing records it. It needs a move during which a row of a reference table with an action was deleted; a backup from before the move has the rows.

**Tests.** `UserExpressionMoveTest.referenceAction*` and `attemptOutlasts*`.

**Still open.** Steady deletes beside steady changes of a foreign key restart every attempt (`attemptOutlastsADeleteThatOverlapsTheChangeOfAForeignKey`, expected to fail).
An attempt at a fix copied all tables that an action can reach again, instead of restarting. With 1,000 parents and as many children, the move ended in 4 s. With 300,000 it had not ended after 60 s either, and
its cutovers held the writes three times for 0.9 s, which the restarts never did. It was undone. A fix must copy only the descendants of the changed rows, which needs their keys at every level.
