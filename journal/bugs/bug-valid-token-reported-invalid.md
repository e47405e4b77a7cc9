# A valid token was reported as invalid

- **Found by:** The independent check of recorded histories.
- **Symptom:** Revoking a replacement on a lagging follower answered `invalid`.
- **Cause:** The route classified tokens against an old registry.
- **Fix:** Each request passes the read barrier first.
- **Test:** `ApiConsistencyTest.shouldServeOnlySavedSegmentsOnAnIsolatedReplica`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
