# The origin could not read root's marker

- **Found by:** The independent test of the operator's tools.
- **Symptom:** With umask 027, no origin started after `match new`.
- **Cause:** The marker belonged to the caller.
- **Fix:** Files that root's `match new` or `match restore` put in a data directory get its owner. The error now says
  "permission denied".
- **Test:** `BackupTest.shouldGiveNewFilesTheOwnerOfTheDataDirectory`, which runs only as root.
- **Cost:** None known; not measured.
