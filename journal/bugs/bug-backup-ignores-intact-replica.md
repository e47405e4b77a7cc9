# A backup failed on one corrupt file of three copies

- **Found by:** The follow-up of leads from a code review.
- **Symptom:** Exit code 2, without naming a directory.
- **Cause:** Every file came from the directory with the newest log.
- **Fix:** Each file comes from the first directory in which it verifies.
- **Test:** `BackupTest.shouldTakeEachFileFromADirectoryInWhichItIsIntact`.
- **Cost:** Backup and restore read each source file once more; not measured.
