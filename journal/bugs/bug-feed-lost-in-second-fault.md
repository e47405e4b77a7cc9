# A second fault lost a feed's recording that a new disk had not copied yet

- **Found by:** The review of [the copy to a new disk](bug-restored-feed-has-one-copy.md).
- **Symptom:** A replica returned on an empty disk, and the only other holder of a feed's pieces stopped before it had sent them. The feed ended without them, and the
  holder deleted them on its return. `status` had shown the new replica as healthy, and a backup counted its directory.
- **Cause:** Any two replicas counted as a majority of the recordings. A partial copy also counted as whole after a restart, and an old disk was never refilled.
- **Fix:** After each start, a replica is incomplete for the feeds approved until then, until both peers have sent their copies. `status`, `/healthz` and the metric say so.
  A recovery or a backup needs two complete replicas, or all three. A replica that may restart unaided beside an excluded one stays as complete as it was, which a marker records.
- **Rejected:** An entry in the log for each piece. It would cost a commit per piece, and change the log's format.
- **Test:** `RecordingRepairTest`.
- **Cost:** If a peer fails during that copy, a resumed or ending feed waits until it returns, on an empty directory if necessary. Pieces whose two disks are both lost are gone, and no `end_reason` names them.
