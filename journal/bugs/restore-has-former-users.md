# A restore had the former users and passwords

**Found by** a model tester.

**Symptom.** After a change of `users` as the manual describes it, a restored cluster accepted the removed user and rejected the new one.

**Cause.** The controller wrote the configuration that it had read at its start, and that procedure restarts only agents and proxies.

**Fix.** The controller reads its file again for each restore point. An unreadable file, or one with another secret, leaves the last good configuration, so that points continue.
Asking an agent was rejected, since passwords would then cross the network. A controller whose own copy of the file is outdated still archives that copy.

**Test.** `RestoreTest.restoredClusterHasAUserThatWasAddedWhileTheControllersRan`.
