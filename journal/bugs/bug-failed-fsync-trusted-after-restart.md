# A restart trusted pages that a failed fsync had dropped

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** After a failed fsync, a restart and a later reboot, a single replica had lost all 40 segments.
- **Cause:** Linux marks pages clean when their write-back fails. The next process read them from the cache, and its
  fsync wrote nothing. Segment files and the spool had the same fault.
- **Fix:** At start, the log is rewritten in place from the last size that a record proves durable, and so is every
  spool file. A segment file is named `unsynced-HASH` until its fsync has succeeded; a start rewrites the valid ones and
  deletes the rest. Markers, backups and keys are staged, and removed after a failure.
- **Rejected:** Truncating the log and appending its end again: a crash in between would lose acknowledged entries.
- **Test:** `FailedSyncTest`, on a simulated disk that zeroes the pages of a failed sync at the next power loss.
- **Cost:** One rename per segment, and one rewrite of the spool per start. No further fsync. Not measured.
