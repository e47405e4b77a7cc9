# An archived camera could not be stopped while the directory was full

- **Found by:** An independent review of the fixes.
- **Symptom:** `stream stop` got 409, so the camera's replays stayed visible.
- **Cause:** Phones hid replays only for a stopped directory entry, and all 16 were in use.
- **Fix:** Without room for an entry, the directory lists only the stream id. Resuming and removing work the same way.
- **Test:** `CameraLifecycleTest.shouldStopAnArchivedCameraWhileTheDirectoryIsFull`, `shouldEndTheStopOfAnArchivedCameraWhileTheDirectoryIsFull`.
- **Cost:** 4 bytes of the directory's 1,440 per such camera. With three renditions and the longest titles, 58 fit.
