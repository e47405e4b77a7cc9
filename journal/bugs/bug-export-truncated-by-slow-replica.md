# `export` succeeded with a third of the stream

- **Found by:** The independent test of the operator's tools.
- **Symptom:** 264 of 720 frames, and `status` exited with 0.
- **Cause:** A follower counted as healthy at any lag, and its short listing as the end of the stream.
- **Fix:** Listings pass the read barrier, lag is a problem in `status`, and commands move to another replica after a 503 without effect.
- **Test:** `ApiConsistencyTest.shouldExportEverySegmentAlthoughTheFirstReplicaLags`.
- **Cost:** `export` fails without a majority, because no replica can then prove that its listing is complete.
