# A feed was approved without room for its stream

- **Found by:** The independent test of the core.
- **Symptom:** With 16 streams, every request got 200 and nothing was saved.
- **Cause:** Only the feed's internal publisher created the stream, and it only logged the refusal.
- **Fix:** The approval creates the stream in the same log entry, or gets 409.
- **Test:** `FeedDurabilityTest.shouldRefuseAnApprovalIfTheDirectoryIsFull`.
- **Cost:** The stream is listed up to one segment earlier, before it has video.
