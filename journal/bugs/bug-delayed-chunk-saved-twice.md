# Delayed chunks were saved again

- **Found by:** The independent test of the origin.
- **Symptom:** After a partition healed, 38 captured segments became 40 saved ones.
- **Cause:** Only probes were checked against the saved tokens. A delayed probe without a token opened a session at an old position.
- **Fix:** The first chunk of every segment is checked against the saved and the committing tokens.
- **Test:** `StreamOwnershipTest.shouldNotSaveDelayedChunksAgain`.
- **Cost:** A scan of the stream's tokens unless the segment follows the last saved one. Not measured.
