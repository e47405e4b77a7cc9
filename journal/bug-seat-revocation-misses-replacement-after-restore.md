# After a restore, revoking a seat left its replacement valid

- **Found by:** An independent audit of the operator's tools.
- **Symptom:** `revoked: 1`, but the replacement still worked, and `ticket issue` printed its token again.
- **Cause:** A seat's revocation covered only the serials that the log knew as issued. The backup lacked the later ones.
- **Fix:** A seat's first revocation after a restore also covers the next 16 serials.
- **Rejected:** Counting a repeated token revocation as replaced. If the operator repeated none, revoking the seat would still make its lost replacement valid.
- **Test:** `IncarnationTest.shouldRevokeTheReplacementsOfASeatThatTheBackupLacks`.
- **Cost:** 16 of that seat's 255 revocations. Later replacements need their tokens: a seat's 17th since the backup, or one from an earlier restore of the same backup.
