# A point from before `locale set` did not start

**Found by** a model tester, on 593509b0. Case: `operator/restore_before_locale_set_does_not_start`.

**Symptom.** The restore exited with 0, and the agents then refused every shard.

**Cause.** The archive has one configuration, the latest, and its locale differed from the restored databases'.

**Fix.** The restore reads the locale from the recovered databases and writes that into the configuration, which also works for released archives. With
`--config` it fails and names the locale to set.

**Test.** `RestoreTest.restoredClusterHasTheLocaleOfItsPoint`.
