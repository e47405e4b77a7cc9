# A later spool was discarded as older video

- **Found by:** The independent test of the origin's core.
- **Symptom:** Of two spools that were drained in order after a restart of all servers, the second was deleted: 0 of 20 segments saved.
- **Cause:** A saved segment's capture time included the jump of match time, and the time that was compared with it did not.
- **Fix:** Numbering, manifests and comparisons all use the corrected time.
- **Test:** `SpooledVideoTest.shouldSaveTwoSpoolsThatAreDrainedInOrderAfterAJumpOfMatchTime`.
- **Cost:** None.
