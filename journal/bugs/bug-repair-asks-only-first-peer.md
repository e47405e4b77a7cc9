# A missing file was requested from only one peer

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** A healthy majority acknowledged nothing for 40 s.
- **Cause:** After a timeout, each request went to the lowest peer again, which dropped requests while it waited.
- **Fix:** Three timeouts without an answer move a peer to the end. A waiting replica serves files too.
- **Rejected:** Changing the peer at each timeout: a slow link would carry each file twice.
- **Test:** `DegradedDiskTest.shouldFetchFilesFromTheSecondPeerIfTheFirstDoesNotAnswer`.
- **Cost:** None known; not measured.
