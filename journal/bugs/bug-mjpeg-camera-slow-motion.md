# MJPEG played in slow motion

- **Found by:** The independent test of ingest.
- **Symptom:** 91 s of capture were saved as 109 s.
- **Cause:** ffmpeg assumes 25 frames per second for a format without timestamps.
- **Fix:** `ArrivalClock` measures the rate, and keeps even timestamps near the arrival times. ffmpeg's wall-clock option must be set before the format is
  known, and would pass on all jitter.
- **Failed attempt:** Applied to a JPEG or an MJPEG file at an HTTP URL, the measurement discarded all of it, as the review of the fix showed. A URL with a size is exempt.
- **Test:** `ArrivalClockTest`, `SourceRecoveryTest.measuresTheFrameRateOfMjpeg`.
- **Cost:** The first 1.3 s of each connection are not published.
