# A replica reported that it had caught up before its copies were durable

- **Found by:** `OriginCampaignTest` with exclusions, seed 1005 of 1,500.
- **Symptom:** A rebuilt replica became a follower and lost power. The loss of the next disk then took the last copy of 10 segments.
- **Cause:** A copied file counted as repaired once it was written, before its fsync.
- **Fix:** The replica catches up, and `missing_file_count` falls, only after that fsync.
- **Test:** `OldDiskTest.shouldNotCatchUpBeforeTheCopiedFilesAreDurable`.
- **Cost:** Catching up takes one more fsync.
