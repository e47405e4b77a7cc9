# A recording with bursts of frames was refused as undecodable

- **Found by:** The independent test a869-reports.
- **Symptom:** An intact screen recording at up to 120 frames per second got 422.
- **Cause:** The decoder removes a frame that follows another within 15 ms, before the check of a recording counts it. The time of such a frame before a pause counted as lost.
- **Fix:** The decoder counts the removed frames. The loss is at most 42 ms for each packet that gave no frame at all.
- **Test:** `CompletenessTest.acceptsACompleteFile`, with `-fps_mode vfr`.
- **Cost:** None.
