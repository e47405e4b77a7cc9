# A crash truncated a fan camera's withheld segment

- **Found by:** The independent test of the core, at a869f147.
- **Symptom:** The host of a stopped camera crashed and restarted. After `spool publish`, about 1 s of acknowledged frames was missing.
- **Cause:** The host committed its spool's interrupted segment as withheld. The recovery transcoded it whole under the same token, which the leader dropped as a duplicate.
- **Fix:** The version with the longer duration replaces the shorter, in whichever order they arrive. That also covers a killed decoder and a full spool disk, and needs no new field.
  Sizes cannot decide it, because two encodings differ. The recovery also skips whole withheld segments, so that it continues exactly after a truncated saved segment that follows them.
- **Test:** `WithheldFeedSegmentsTest.shouldKeepTheLongestVersionOfASegmentWhateverItsSize`.
- **Cost:** The leader reads one file for each duplicate.
