# After the upgrade, an archive with a now-forbidden parameter counted as damaged

**Found by** a model tester (`upgrade_rejects_old_archive`).

**Symptom.** If 593509b0 had archived with `full_page_writes: off`, the new release stored no further point and restored none.

**Cause.** Reading the archive's configuration ran the new validation.

**Fix.** The archive's reader omits each PostgreSQL parameter that the validation rejects.

**Test.** `RestoreTest.restoreOmitsAParameterThatOnlyAnEarlierReleaseAccepted`.
