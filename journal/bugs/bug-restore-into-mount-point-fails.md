# A restore into a mount point failed

- **Found by:** The follow-up of leads from a code review.
- **Symptom:** It copied the match to the parent's disk, and then could not rename it.
- **Cause:** The copy was staged beside the target.
- **Fix:** An existing directory is filled from a staging directory inside it, the log last. It may hold `lost+found`.
- **Test:** `BackupTest.shouldRestoreIntoTheExistingDirectoryWithoutReplacingIt`.
- **Cost:** None known; not measured.
