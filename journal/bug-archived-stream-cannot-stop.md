# An archived camera cannot be stopped while the directory is full

- **Found by:** An independent review of the fixes.
- **Symptom:** `stream stop` gets 409, so the camera's replays stay visible.
- **Cause:** Phones hide replays only for a stopped directory entry, and all 16 are in use.
- **Fix:** None; it needs stopped stream ids outside the entries, which changes the wire. Withdrawing the replays works.
- **Test:** `CameraLifecycleTest.shouldStopAnArchivedCameraWhileTheDirectoryIsFull`, expected to fail.
- **Cost:** None.
