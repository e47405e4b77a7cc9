# A moment just after a pause of a camera's clock had a misaligned angle

- **Found by:** The test of the cameras' fixes.
- **Symptom:** 0.8 s after a pause of 0.6 s, 34 frames of an angle were 15 frames off.
- **Cause:** A publisher retracts the capture times of late pictures only after 2.5 s, and `AngleCutter` used them meanwhile.
- **Fix:** `AngleCutter.hasReached` ignores the latest segments while their delay exceeds the least of the last 3 s by over 0.2 s. The 5 s timeout of a backlog still applies.
- **Test:** `MomentTest.shouldAwaitTheRetractionOfLatePictures`.
- **Cost:** A moment waits up to 3 s longer after any such rise, also when a camera's sound has just stopped.
