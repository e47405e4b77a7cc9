# An upload flooded a follower's slow link

- **Found by:** An independent test during the fixes.
- **Symptom:** At 30 Mbit/s, an upload of 30 MB failed with 503 after 91 MB.
- **Cause:** The follower sent each segment again every 500 ms, also while it was still queued.
- **Fix:** That interval starts when the link's queue is empty.
- **Test:** `CommandOutcomeTest.shouldNotRepeatAnUploadedSegmentThatIsStillQueued`.
- **Cost:** Not measured.
