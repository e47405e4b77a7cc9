# A slate changed the stream's frame rate

- **Found by:** The independent test a869-cameras.
- **Symptom:** Exports of a camera with 50 frames per second mixed frames of 20 and 40 ms.
- **Cause:** Each backup took its own source's rate.
- **Fix:** A backup gets the rate of the input that it replaces, and no moment contains a slate. **Open:** a slate that plays before the camera's first video cannot know that rate. Converting the camera to the slate's rate would halve a match's frames for a few seconds of slate, and holding the slate back would remove its main use.
- **Test:** `FailoverCameraTest.repeatsPictureWhilePrimaryIsSilent`; `playsASlateAtTheRateOfAPrimaryThatHasNotConnectedYet` is expected to fail.
- **Cost:** None.
