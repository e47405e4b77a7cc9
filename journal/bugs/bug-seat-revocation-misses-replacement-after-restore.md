# After a restore, revoking a seat left its replacement valid

- **Found by:** An independent audit of the operator's tools.
- **Symptom:** `revoked: 1`, but the replacement still worked, and `ticket issue` printed its token again.
- **Cause:** A seat's revocation covered only the serials that the log knew as issued. The backup lacked the later ones.
- **Fix:** In a restored match, it raises the serial to at least 128. From 128 on, a ticket's MAC covers the incarnation instead of the match, and the two are equal until the first restore.
  Each ticket that the backup lacks thus has a revoked serial, or belongs to another incarnation.
- **Failed attempts:** Skipping 16 serials: a second restore of the same backup issued the first one's replacement again, as an independent test showed. Skipping a random number only made that rare.
- **Rejected:** Counting a repeated token revocation as replaced. If the operator repeated none, revoking the seat would still make its lost replacement valid.
- **Test:** `IncarnationTest.shouldRevokeTheReplacementsOfASeatThatTheBackupLacks`, `shouldReissueNoReplacementThatTheBackupLacks` and `shouldNotReissueTheReplacementOfAnEarlierRestoreOfTheSameBackup`.
- **Cost:** Such a seat has 127 revocations left, and checking its ticket takes 129 MACs. A further restore voids its replacement; `ticket issue` prints the new one.
