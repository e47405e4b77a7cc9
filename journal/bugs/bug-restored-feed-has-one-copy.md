# After a restore or a new disk, an open feed's recording had one copy

- **Found by:** The independent test of [the backup's fix](bug-backup-omits-accepted-feed-video.md).
- **Symptom:** One stopped replica lost 6 of 8 s of accepted video, and no `end_reason` named it. A backup of two such directories passed as whole.
- **Cause:** An empty replica copied the log but no recordings, and then counted towards their majority.
- **Fix:** A replica that starts without the recordings of an approved feed collects them as soon as it is current, and repeats that until both peers have answered.
  `/healthz` waits for the reachable peers' copies, for up to ten attempts.
- **Test:** `FeedBackupTest`, in which the restored replica stops.
- **Cost:** This left [a second fault during the copy](bug-feed-lost-in-second-fault.md) open.
