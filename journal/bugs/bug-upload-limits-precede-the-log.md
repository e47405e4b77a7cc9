# Concurrent uploads exceeded a ticket's quota and the venue's limit

- **Found by:** The independent tests a869-history and a869-limits. One ticket had 6 uploads accepted in 22 s, and more than 500 starts passed.
- **Cause:** Each replica checked the limits before the log ordered the requests.
- **Fix:** The leader checks `UploadLimits` when it plans the start and the first piece.
- **Cost:** None measured.
- **Test:** `UploadQueueTest.shouldEnforceATicketsQuotaOnTheLeader`, `shouldCountConcurrentStartsButNotTransfersThatStayEmpty`.
