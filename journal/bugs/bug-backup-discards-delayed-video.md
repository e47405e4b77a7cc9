# A backup discarded delayed video, and `publish` exited with 0

- **Found by:** The independent test a869-cameras.
- **Symptom:** With a backup, a pause of 2 s lost up to 80 frames of a file.
- **Cause:** `FailoverCamera` dropped the primary's chunks from the moment it opened the backup, and counted none.
- **Fix:** It switches only when the backup has video, and closes an unused backup after 1 s of the primary's. Frames that it or the overload guard discards are counted, for the exit code and for `status`.
- **Test:** `FailoverCameraTest.keepsADelayedPrimaryWhileTheBackupHasNoVideo`, and the counts in its other tests.
- **Cost:** A run whose primary returned from a backup between two key frames now exits with 2.
