# One pending segment blocked the log of two full followers

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** Commands got 503, and after a restart no saved segment was served.
- **Cause:** The entry was proposed before the leader heard that the disks were full. The followers refused its file,
  and so every later entry.
- **Fix:** A follower takes a pending file out of its reserve, but only if the leader cannot commit with the other one.
  Under 4 MiB it takes only entries. The leader then drops the entry after 2 s, if it is of its own term and both peers'
  intact logs lack it.
- **Rejected:** Storing every uncommitted file out of the reserve: one full follower would use it up while the other two
  publish.
- **Test:** `DegradedDiskTest.shouldAcceptCommandsAndServeVideoWithTwoFullFollowers`.
- **Cost:** None known; not measured.
