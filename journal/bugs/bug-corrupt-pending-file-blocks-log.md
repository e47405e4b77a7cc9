# The corrupt file of an unacknowledged segment blocked all replicas

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** All three stayed at "catching up".
- **Cause:** Only the longest log could be elected, and no follower could accept its last entry without the file.
- **Fix:** After 2 s without a commit, the leader checks its pending files. If one is lost and both peers' intact logs
  lack the entry, it drops the entry and starts a new term. Otherwise `status` names the file. The drop needs no record,
  because the next entry replaces the dropped one.
- **Test:** `DegradedDiskTest.shouldDropAPendingEntryWhoseOnlyFileIsCorrupt` and
  `shouldKeepAPendingEntryThatAnAbsentPeerMayHave`.
- **Cost:** None known; not measured.
