# An encoder's stall without stated timing lost a moment

- **Found by:** The second reader of changed tests, who noticed that `MomentTest` had begun to state the stall's delay.
- **Symptom:** In video without stated timing, as a869f147 stored it, a stall of 700 ms across the out point gave "no camera has video".
- **Cause:** `SegmentIndex` took each rise of the offset for a pause at once and for good, and the late segment's capture time made the moment due.
- **Fix:** An inferred pause is withdrawn when the offset returns within 5 s of video. A moment waits for 1 s of video after such a rise.
- **Test:** `MomentTest.shouldKeepTheVideoOfAnEncoderThatStallsAcrossTheOutPoint`, with and without stated timing.
- **Cost:** That wait, only after a rise that no publisher has stated.
