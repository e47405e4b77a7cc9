# A log that was deleted under a running replica was never recovered

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** Every start failed with a malformed record at byte 0.
- **Cause:** The next append created the file again, in mid-history.
- **Fix:** The replica checks the file's size after each sync, before it confirms anything. A record that names a
  durable size beyond its own offset marks the log as damaged.
- **Test:** `DamagedLogTest.shouldRecoverALogThatWasDeletedUnderTheRunningReplica`.
- **Cost:** One `stat` per synced record; not measured.
