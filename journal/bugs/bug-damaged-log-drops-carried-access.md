# `match new` dropped what a damaged log had lost

- **Found by:** A lead of the audit of the operator's tools; reproduced by the tests below.
- **Symptom:** If no other replica carried them, a retired signing key or a revoked season ticket was valid again.
- **Cause:** The log held the only copy. The command read its valid records, and did not notice the others.
- **Fix:** A replica that has caught up also appends both kinds to `access-backup`; the leader does so in the sync of the log entry. `match new` carries what either file shows,
  which also covers a log that was truncated or deleted. If the log is damaged and that file is too, or is missing, the command changes nothing unless it gets `--allow-partial`. A damaged log always retires the key.
- **Failed attempts:** The first version only warned about revocations, and missed a log that a start had already renamed to `log.damaged`.
- **Test:** `TicketCommandTest.shouldCarryARevocationWhoseLogRecordIsDestroyed` and `shouldRefuseANewMatchIfBothCopiesOfTheRevocationsAreDamaged`, which failed before;
  `BackupTest.shouldRetireTheSigningKeyIfDamageMayHideItsRotation` and `shouldRetireTheSigningKeyIfAQuarantinedLogWasNeverReplaced`.
- **Cost:** A file of 4 bytes per revoked token, and its fsync at each start, rotation and such revocation. After damage, one rotation in each later match.
