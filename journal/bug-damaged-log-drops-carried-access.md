# `match new` silently dropped what a damaged log had lost

- **Found by:** A lead of the audit of the operator's tools; reproduced by the test below.
- **Symptom:** If no other replica carried them, a retired signing key or a revoked season ticket was valid again.
- **Cause:** The command read the valid records, and did not notice the others.
- **Fix:** A damaged log retires the key. A revocation whose only copy is destroyed cannot be recovered, so the command asks to repeat them.
- **Review:** The first version missed a log that a start had already renamed to `log.damaged`. It now counts until the replica has caught up.
- **Rejected:** Refusing the directory: the operator would replace it with an empty one, and lose the readable revocations too.
- **Test:** `BackupTest.shouldRetireTheSigningKeyIfDamageMayHideItsRotation` and `shouldRetireTheSigningKeyIfAQuarantinedLogWasNeverReplaced`.
- **Cost:** One more pass over the log, and one rotation in each later match.
