# A slate became an angle

- **Found by:** The independent test a869-cameras.
- **Symptom:** The default export of a moment was 200 frames of slate.
- **Cause:** No segment recorded that it was a slate.
- **Fix:** The whole of a slate is a [stated discontinuity](../stated-capture-times.md).
- **Test:** `MomentPropertyTest`, `FailoverCameraTest.repeatsPictureWhilePrimaryIsSilent`.
- **Cost:** None.
