# An ended fan camera's segments were unrecoverable

- **Found by:** The independent check of recorded histories.
- **Symptom:** A phone that rejoined after 25 s got no callback.
- **Cause:** The stream left the directory when it ended, and phones resolve names only there.
- **Fix:** It stays as `ended` for 15 minutes. Any ended camera gives way to a new stream after 2 minutes, and keeps its id if its publisher returns. Edges leave an ended fan camera out of their status, so it raises no alert.
- **Rejected:** Evicting an ended camera at once: that breaks recovery within 60 s.
- **Test:** `CameraLifecycleTest.shouldKeepAnEndedFanCameraAndItsReplaysUntilItIsWithdrawn`, `CameraLifecycleTest.shouldArchiveAnEndedCameraForANewOneAndContinueItLater`.
- **Cost:** With 16 entries in use, a new stream waits until one has been ended for 2 minutes.
