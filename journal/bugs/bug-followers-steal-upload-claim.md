# Two followers took an upload from each other for ever

- **Found by:** The independent test a869-storage. Only the link between the followers was cut.
- **Cause:** Each replica took over the claims of peers that it did not hear.
- **Fix:** Only the leader ends the claim of another replica, and it grants none for a claimed upload. See [the design](../upload-decisions.md).
- **Cost:** A takeover starts about 3 s later.
- **Test:** `UploadQueueTest.shouldLeaveAClaimToAFollowerThatOnlyTheLeaderHears`.
