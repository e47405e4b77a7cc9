# Dropouts, stalls and absent sound shifted the angles of a moment

- **Found by:** The independent test a869-cameras.
- **Symptom:** A dropout of 2 s left an angle 50 frames off. A lossless stall at a key frame halved one, and shifted it by 25. Absent sound shifted one by 12.
- **Cause:** `AngleCutter` guessed pauses from the times at which segments left the encoder, and only at key frames.
- **Fix:** The publisher [states capture times and discontinuities](../stated-capture-times.md).
- **Test:** `MomentPropertyTest`, `CaptureClockTest`.
- **Cost:** Spool format 5, origin protocol 6, and 5 or 13 bytes per segment in log entries. A moment waits until the pictures of its out point are saved, which takes the encoder's delay longer.
