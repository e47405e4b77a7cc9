# A backup replaced a camera that had just reconnected

- **Found by:** The test of the cameras' fixes.
- **Symptom:** After a reconnection within 1.5 to 1.9 s, a slate replaced up to 45 frames of healthy video.
- **Cause:** `FailoverCamera` kept an opened backup until the primary had delivered 1 s, and switched at the backup's first chunk.
- **Fix:** A chunk of the primary that starts a group of pictures closes the backup.
- **Test:** `FailoverCameraTest.closesAnOpenedBackupAtAKeyFrameOfThePrimary`.
- **Cost:** None measured.
