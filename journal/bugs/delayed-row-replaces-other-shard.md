# A delayed change removed another shard's row from a shared listing

Found by reading the lease revocation, and reproduced with dropped packets between two agents.

- **Symptom.** Pages lacked a committed row until its shard was invalidated. The sort key was a global unique key, whose row was updated and deleted on shard A, and inserted on shard B.
- **Cause.** Once A's lease has expired or is revoked, its changes can arrive after B's later ones. A's updated row replaced B's, which has the same sort key, and the refresh after the deletion removed it with A's buckets.
- **Frequency.** 32eb72d9 needed a delay of 550 ms, and then failed in 17 of 20 rounds. With revocation one TCP retransmission sufficed, and 13 of 20 failed.
- **Fix.** A written row replaces only the one with its sort key and its bucket. The listing has both rows until A's deletion arrives, and no page is valid before that.
- **Rejected.** Applying rows only for keys that determine the bucket would cost a query per write for every table with a uuid primary key.
- **Test.** `SharedPageServiceTest.delayedRowKeepsTheRowWithItsSortKeyOnAnotherShard`. The random simulations missed it, because a key never changes its bucket there.
