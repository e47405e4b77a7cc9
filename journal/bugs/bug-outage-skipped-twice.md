# A phone skipped the length of an outage twice

- **Found by:** An independent tester, as a lead; reproduced in virtual time.
- **Symptom:** After an origin outage of 620 s with 200 ms segments, a phone that missed the first manifest reported about 3,100 further skips at once.
- **Cause:** It inferred the unused range from the old and the new schedule. That range ended too early by the outage's length.
- **Fix:** The [timeline lists the gap](bug-offline-phone-misses-time-jump.md).
- **Test:** `FormatChangeTest.shouldNotSkipTheLengthOfAnOutageAgainWithoutTheFirstManifestAfterIt`, which failed before.
