# A repeated token was reported as revoked twice

- **Found by:** The independent check of recorded histories.
- **Symptom:** `[T, T]` gave `revoked` twice.
- **Cause:** The route ignored the request's earlier items.
- **Fix:** Each revocation in the log entry accounts for one result.
- **Test:** `ApiConsistencyTest.shouldReportARepeatedTokenAsRevokedOnce`.
- **Cost:** Not measured.
