# A cleanly stopped directory passed as whole after the match had continued

- **Found by:** A code review.
- **Symptom:** A sealed directory and one that missed the match's end counted as a majority, so `match backup` called the result whole.
- **Cause:** A seal proves only that the log was whole when its replica stopped.
- **Fix:** A sealed log counts for nothing if another given log shows a later commit. The summary has `last_entry_at`, up to which the backup is whole.
  A sealed directory alone has the same bytes whether or not the match continued, so no check can reject it and accept the manual's backup.
  The others never continue without it unaided: the operator must have replaced it, or passed `--disk-is-current`.
- **Test:** `BackupTest.shouldNotCountASealedDirectoryThatAnotherOneProvesOutdated`.
- **Cost:** None.
