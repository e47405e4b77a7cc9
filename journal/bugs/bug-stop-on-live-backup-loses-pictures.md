# A stop on a live backup lost its decoded pictures

- **Found by:** The test of the cameras' fixes.
- **Symptom:** SIGTERM lost 13 frames, and `publish` exited with 0.
- **Cause:** `FailoverCamera.stopReceiving` did nothing while a backup was open.
- **Fix:** It stops the camera that is on air, and the output ends with that camera.
- **Test:** `FailoverCameraTest.returnsTheRemainingChunksOfAStoppedBackup`.
- **Cost:** None measured.
