# A paused replica acknowledged a piece of another recording

- **Found by:** The independent test of ingest.
- **Symptom:** A piece got 200 from the former host and never reached the transcoder; the next got 400.
- **Cause:** The host trusted its old state, and took any low offset for a repetition.
- **Fix:** Each request passes the read barrier. A repetition must match the offset, length and checksum of a written piece, and any other piece gets 412. A
  recording number in the API was rejected, because existing senders would not send it.
- **Test:** `FeedDurabilityTest.shouldNotTakeAPieceOfAnotherRecordingForARepetition`; `LinearizabilityTest` for the barrier.
- **Cost:** A wrong offset gets 412 instead of 400, and a repetition must keep its boundaries.
