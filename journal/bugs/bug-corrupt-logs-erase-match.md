# One flipped bit in each current log erased acknowledged video

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** 34 of 49 acknowledged segments were gone, and all replicas were healthy.
- **Cause:** A damaged log was discarded whole, and its replica then looked like a new disk.
- **Fix:** The log is renamed and scanned at each start until the replica has caught up. Its status carries the highest
  commit that valid records show, and no replica supports a candidate below that. If two replicas lost data, the damaged
  log's last entry counts too, because a power loss can revert its commit record. Segment files without a log prove that
  a match had begun. `match backup` ends the wait: it follows the newest log backwards through all given directories,
  since a term and an index identify an entry.
- **Rejected:** Always requiring the last entry: one damaged leader's unreplicated entry would stop two intact peers.
- **Test:** `DamagedLogTest`, `BackupTest.shouldMergeLogsThatAreDamagedInDifferentRecords`, and
  `OriginCampaignTest.shouldLoseNothingWhileDisksFail`, whose 20 default seeds all fail on the previous replication
  code.
- **Cost:** Two damaged logs stop the origin until the operator acts, even if only an unacknowledged last entry is
  missing from the third.
