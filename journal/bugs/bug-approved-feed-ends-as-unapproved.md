# An approved feed timed out as unapproved

- **Found by:** The independent test of clients.
- **Symptom:** An approval at 177 s got 200, and the next piece got 410.
- **Cause:** The approval was read only between two segments.
- **Fix:** The watchdog reads the catalogue. The transcoder does so at a segment's first chunk, which also keeps the first 2 s of a feed that is approved before
  it sends.
- **Test:** `FeedTimeoutTest.shouldNotTimeOutAnApprovedCameraBetweenSegments`.
- **Cost:** Not measured.
