# A feed failed while `admin.token` was being replaced

- **Found by:** The independent review of the replicated recordings.
- **Symptom:** A host whose token matched no peer's answered an approved feed's pieces with 503.
- **Cause:** Replicas copied recordings, and forwarded an operator's requests, with the admin token.
- **Fix:** They use `replica.token`, which all peers share. The API accepts it [only for feeds](bug-replica-token-has-operator-rights.md).
- **Test:** `FeedDurabilityTest.shouldServeAFeedWhileTheAdminTokenIsBeingReplaced`.
- **Cost:** None: that token could already write the log.
