# `status` reported an outage while all replicas copied files

- **Found by:** A lead of the audit of the operator's tools; reproduced by the tests below.
- **Symptom:** "The origin saves no video", although it did.
- **Cause:** Any problem of a replica counted, but a leader that copies old files still commits.
- **Fix:** That one does not count for a leader. A stall now takes precedence over it.
- **Test:** `ProblemRulesTest.shouldReportNoOutageWhileTheLeaderOnlyCopiesFiles`; `DegradedDiskTest.shouldServeSavedVideoWhileTheLeaderStillCopiesFiles`.
- **Cost:** None.
