# Revoking a seat was not idempotent

- **Found by:** The independent test of the operator's tools.
- **Symptom:** A refund list that was sent 256 times blocked all further revocations.
- **Cause:** Each request advanced both serials, because the origin did not know whether a replacement existed.
- **Fix:** Issuing a replacement is logged, and a revocation covers only issued serials. Revocations in older logs and backups count as replaced. Serial 255 is not issued, because it could not be revoked.
- **Test:** `ApiConsistencyTest.shouldRevokeASeatAgainOnlyAfterItsReplacement`.
- **Cost:** A list in log entries of version 4. Issuing tickets needs a majority.
