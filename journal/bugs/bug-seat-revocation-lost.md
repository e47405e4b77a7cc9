# An acknowledged seat revocation revoked nothing

- **Found by:** The independent check of recorded histories.
- **Symptom:** A follower that had missed a replacement answered `revoked`, and the ticket stayed valid.
- **Cause:** The route chose the serial from its own registry.
- **Fix:** The command names seats. The leader chooses the serials, and the results come from the log entry.
- **Test:** `LinearizabilityTest`, `ApiConsistencyTest.shouldServeOnlySavedSegmentsOnAnIsolatedReplica`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
