# Repeating revocations after a restore made a replacement valid

- **Found by:** The independent check of recorded histories.
- **Symptom:** `ticket revoke T0 T1` called T1 invalid, and then T1 worked.
- **Cause:** The search for a token ended at the current serial, which the restore had lowered.
- **Fix:** A revocation searches all serials.
- **Test:** `ApiConsistencyTest.shouldRevokeAReplacementThatTheLogDoesNotKnow`.
- **Cost:** 255 MACs per invalid token in a revocation.
