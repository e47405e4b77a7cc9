# A failed restore undid `match new`

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After a restore failed on a full disk, the replica copied the retired match.
- **Cause:** The marker was deleted before the copy. `match new` could also fail after renaming some directories.
- **Fix:** A restore never deletes the marker. `match new` prepares all fresh directories first, and reverts its renames
  after a failure.
- **Test:** `BackupTest.shouldKeepTheMarkerIfTheRestoreFails` and
  `shouldRenameNothingIfTheLastDirectoryCannotBeRenamed`.
- **Cost:** None known; not measured.
