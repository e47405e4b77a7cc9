# A revoked ticket briefly worked on old disks

- **Found by:** A lead of the independent test of the receipts; reproduced by the test below.
- **Symptom:** Every replica restarted on an old copy. Until a running edge had reconnected and shown its receipt, the API answered from the old state, also to a revoked ticket.
- **Cause:** The read barrier opened at the election, and a client reconnects up to 500 ms later.
- **Fix:** No request passes it until a leader of this log has led for 15 pings, or has begun the match. Answers to the barrier pass that on, so a single restart waits for nothing.
  Each further leader on an old disk waits again. A client that is unreachable for longer [reveals nothing](bug-k16-disk-is-current.md) until it returns.
- **Test:** `CommitReceiptTest.shouldAcceptNoRevokedTicketUntilARunningEdgeHasReconnected`, which failed before.
- **Cost:** After all replicas restart, API requests wait up to 1.5 s; video does not. 1 byte per answer to the barrier.
