# After a restore, revoking a seat left its replacement valid

- **Found by:** An independent audit of the operator's tools.
- **Symptom:** `revoked: 1`, but the replacement still worked, and `ticket issue` printed its token again.
- **Cause:** A seat's revocation covered only the serials that the log knew as issued. The backup lacked the later ones.
- **Fix:** A seat's first revocation after a restore also covers the next 16 serials, and up to 63 more, depending on the restore's random id.
- **Review:** With a fixed 16, a second restore of the same backup issued the first one's replacement again.
- **Rejected:** Counting a repeated token revocation as replaced. If the operator repeated none, revoking the seat would still make its lost replacement valid.
- **Test:** `IncarnationTest.shouldRevokeTheReplacementsOfASeatThatTheBackupLacks` and `shouldNotReissueTheReplacementOfAnEarlierRestoreOfTheSameBackup`. `shouldReissueNoReplacementThatTheBackupLacks` is expected to fail.
- **Cost:** Up to 79 of that seat's 255 revocations.
- **Open:** A replacement can still become valid again if the seat had over 16 since the backup, or with a chance of about 1 in 64 per revocation after a second restore of one backup.
  Revoking its token prevents that. A full fix needs a random salt in each revocation, and thus new ticket, log and feed formats; it was not attempted.
