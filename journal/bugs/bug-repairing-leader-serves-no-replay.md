# A leader that still copied files served no saved video

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** A phone got no replay in 69 s.
- **Cause:** A replica answered nothing until it had every file, and edges asked only the leader. One file that only an
  absent peer could have kept it at 503 for good.
- **Fix:** A replica answers once its log has caught up, and fetches a requested file first. An edge repeats an
  unanswered fetch at the next replica. `/healthz` still waits for the files that reachable peers have, and `status`
  counts the missing ones.
- **Test:** `DegradedDiskTest.shouldServeSavedVideoWhileTheLeaderStillCopiesFiles` and
  `shouldAnswerWhileAnAbsentPeerMayHoldOneMissingFile`; `StatusCommandTest`.
- **Cost:** None known; not measured.
