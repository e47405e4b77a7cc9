# The peak of viewers was the mean of a minute

- **Found by:** The test of the pages (P7).
- **Symptom:** 16 phones that watched for 48 s gave a peak of 8.9.
- **Cause:** Records had no finer time than the minute.
- **Fix:** Edges spread each report's time over intervals of 10 s of match time, by camera and by block. Counting sessions was rejected: a phone that changes edge has two for up to 30 s.
- **Cost:** Records gain six small maps a minute, as optional fields.
- **Test:** `LatePlaybackTest.shouldCountAPhoneAsOneViewerInItsBusiestInterval`, `ReportBuilderTest.takesThePeakFromTheBusiestIntervalOfAllEdges`.
