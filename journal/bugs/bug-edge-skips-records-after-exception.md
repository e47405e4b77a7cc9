# An edge skipped records after an exception

- **Found by:** The review of a869f147.
- **Symptom:** If applying a record threw, the edge reconnected beyond it, and could miss a revocation or a directory.
- **Cause:** `OriginFeed` advanced its position first.
- **Fix:** It advances afterwards.
- **Test:** `InternalFailureTest.shouldSendARecordAgainThatTheEdgeFailedToApply`.
- **Cost:** None.
