# Old disks, and `--disk-is-current`

- **Found by:** The [design of recovery](origin-recovery.md), and a later code review.
- **Symptom:** `status` recommended the flag without its risk. Left in a unit file, it acted at every start. With it, or
  with old disks on every replica that held a commit, the match continued silently without acknowledged data.
- **Cause:** No replica can notice that all its witnesses are old, and nothing recorded a use of the flag.
- **Fix:** `status` names the empty directory first, and the risk beside the flag. A replica and its peers keep a marker
  of each use until it starts without the flag. Missing files are never excused by it. The leader's answer to each
  heartbeat of an edge or publisher carries a receipt: the match's incarnation, a committed index and the log's checksum
  there, authenticated with the signing key. Clients return it. A leader that lacks that log marks its directory as
  outdated, and leaves Raft. A receipt of a later term counts only after a majority has confirmed the leader again.
- **Test:** `CommitReceiptTest`; `LostReplicaTest.shouldIgnoreAFlagThatStaysInTheStartCommand`.
- **Cost:** 28 bytes per heartbeat and answer. A second use of the flag needs a start without it in between. If every
  client restarts too, no evidence of the lost commits exists, and the match continues without them.
