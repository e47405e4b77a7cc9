# The send window stayed inflated after congestion

- **Found by:** The first unit test of `SendWindow`.
- **Symptom:** One transfer of 400 kB in 3.6 s gave a window of 400 kB instead of 50 kB, and the excess never expired. Control messages could again wait behind seconds of video.
- **Cause:** A slow transfer was added to the recent bytes in full, and removed scaled by its duration.
- **Fix:** Both use the scaled count.
- **Test:** `SendWindowTest.shouldCreditOnlyOneIntervalOfASlowTransfer`, which failed before. `DirectDownloadsTest` runs with the window on again; its phone now confirms what it receives.
- **Cost:** Not measured alone; see [K2](bug-k2-late-failovers.md).
