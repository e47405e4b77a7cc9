# A write-protected backup restored as unusable files

- **Found by:** The independent test of the origin's core.
- **Symptom:** `match restore` exited with 0, and the origin then failed with "permission denied".
- **Cause:** Each copy kept its source's mode.
- **Fix:** Copies get mode 600.
- **Test:** `BackupTest.shouldRestoreAWriteProtectedBackupAsWritableFiles`.
- **Cost:** None.
