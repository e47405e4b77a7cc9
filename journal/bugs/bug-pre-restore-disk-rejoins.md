# A host that missed a restore replaced the restored match

- **Found by:** The independent review of the storage fixes.
- **Symptom:** Its abandoned log won the election, and both current replicas exited. `match backup` chose that log too.
  If the host missed only `match new`, its log silently replaced the backup.
- **Cause:** Logs were compared by match id, but the terms of two histories of one match are not comparable.
- **Fix:** A log stores the id of its restore, from the marker or from its first leader. Replicas and backups treat
  another restore like another match.
- **Rejected:** Comparing the directory's incarnation, which a replica knows only after an election.
- **Test:** `RetiredMatchTest.shouldIgnoreAHostThatMissedTheRestore`,
  `BackupTest.shouldRefuseDirectoriesFromBeforeAndAfterARestore`.
- **Cost:** 8 bytes per append request. A restore waits until every host has a fresh directory.
