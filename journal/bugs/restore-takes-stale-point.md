# A restore took a stale point after a clock correction

**Found by** a model tester, on 593509b0. Case: `operator/restore_takes_stale_point_after_clock_step`.

**Symptom.** After a controller's clock had been an hour ahead, `backup restore` returned that controller's last point for the next hour.

**Cause.** Points were named by the wall clock alone, and the restore takes the highest name.

**Fix.** A point's time is at least 1 ms after the archive's last one. An existing archive is right again with its next point.

**Test.** `RestoreTest.laterPointFollowsOneFromTheFuture`.

**Attempts and costs.** Renaming the points that lie in the future was rejected: if the new clock is the wrong one, `--time` would then include later commits.
Until the clock catches up, the times of new points are too late, so `--time` selects an earlier state than it could.
