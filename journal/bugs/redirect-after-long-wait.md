# A redirect after a long wait gave `53000`

**Found by** the [full-size run](../where-the-time-goes.md): during `shard add`, about 590 merchant pages got "shard-5 is unavailable" and the like from healthy shards.

**Cause.** The 10 s in which a proxy repeats a request that was not executed began when the request was created. A statement that had
waited longer, in a row's queue or behind other pages, therefore failed at its first refusal, even if that named the new owner.

**Fix.** Each shard's first redirect starts the timeout again, and at least 5 s remain after the first refusal of any kind.
A second full-size growth, with the restart on redirects, had no such error.

**Test.** `OpenTransactionMoveTest.writesFollowARedirectAfterWaitingLongerThanTheRetryTimeout`, on two shards. Without the fix it gets `53000`.

**Attempts.** Two earlier versions of the test passed without the fix, because the waiters ran on the source once the move had aborted the lock's holder.
Starting the whole timeout at the first refusal would add the 3 s in which a silent agent is detected to every documented bound.

**Cost.** A statement whose first refusal comes after more than 5 s can wait up to 5 s longer for a shard that is really down.
