# One corrupt file made a backup unrestorable

- **Found by:** The independent test of the origin's core.
- **Symptom:** `match restore` and `match backup` failed even with `--allow-partial`.
- **Cause:** The option covered only a short log.
- **Fix:** It leaves out files without an intact copy, and the summary says `partial`. A restored log counts as committed, or its peers would wait for those files.
- **Test:** `BackupTest.shouldRestoreTheIntactFilesIfAPartialMatchIsAllowed`.
- **Cost:** None.
