# A lost connection blocked a feed's retries

- **Found by:** The independent test of ingest.
- **Symptom:** Every repetition got 409 until the feed timed out.
- **Cause:** The write permit was taken before the body was read.
- **Fix:** `PieceReader` reads the body first, within a share of the heap, and gives up with 503 after 4 idle seconds, which frees the ticket's transfer slot.
- **Test:** `FeedDurabilityTest.shouldAcceptARepetitionWhileTheFirstAttemptIsStalled`.
- **Cost:** Not measured.
