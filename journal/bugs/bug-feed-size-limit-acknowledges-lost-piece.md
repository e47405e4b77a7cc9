# The repetition of a refused piece got 200

- **Found by:** The independent test of clients.
- **Symptom:** At 1 GiB, or after a 422, the same offset got 200 and was discarded.
- **Cause:** The received length advanced before the limit check and the write.
- **Fix:** `FeedInput` remembers a piece only after its write. The limit ends the feed with its own reason.
- **Test:** `FeedDurabilityTest.shouldEndAtTheSizeLimit`, `shouldNotAcceptTheRepetitionOfARefusedPiece`.
- **Cost:** Not measured.
