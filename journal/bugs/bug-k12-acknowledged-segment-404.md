# A lagging replica answered 404 for an acknowledged segment

- **Found by:** The independent promise check.
- **Symptom:** 133 of 85,982 requests under faults.
- **Cause:** Reads were local.
- **Fix:** Each request passes the read barrier. Without it, a replica serves the segments that it has with `X-Stale`, and answers 503 for the others.
- **Test:** `ApiConsistencyTest.shouldServeOnlySavedSegmentsOnAnIsolatedReplica`, `LinearizabilityTest`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
