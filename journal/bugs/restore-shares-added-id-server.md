# A restored cluster took the number of an added ID server

**Found by** a model tester.

**Symptom.** The original gained a fourth ID server while its controllers kept running. A restore then used the numbers 3 to 5, and both clusters issued 176 equal IDs within 6 s.

**Cause.** The restore counted the ID servers in the archive's configuration, which was [the one from the controller's start](restore-has-former-users.md).

**Fix.** The archive follows the controller's file. That copy can be outdated too, so each restore point also claims the numbers that have a ceiling in ZooKeeper and that the archived file lacks.
The first version compared the counts with the file from the controller's start. A model tester removed an entry from the file, and the restore took the number of a running server.

**Test.** `AddedIdServerTest`, which writes the fourth ceiling itself.
