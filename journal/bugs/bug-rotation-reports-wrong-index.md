# Concurrent rotations reported one index

- **Found by:** The independent check of recorded histories.
- **Symptom:** 237 distinct indexes in 240 answers.
- **Cause:** The route read the replica's index after the command.
- **Fix:** The result holds the index at the time that its entry is applied.
- **Test:** `ApiConsistencyTest.shouldGiveConcurrentRotationsTheirOwnIndexes`.
- **Cost:** Not measured.
