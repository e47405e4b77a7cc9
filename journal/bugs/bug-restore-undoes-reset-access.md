# Restoring an archived match undid `--reset-access`

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After a restore to export last season's match, every later match refused the new season tickets of the seats that it had revoked.
- **Cause:** `match new` carried each permanent revocation of the restored log.
- **Fix:** `carried-access` remembers the reset tickets until they are revoked again. Their revocations count only if they follow the log's last restore, where a repeated one is logged again.
  A directory that never saw the reset still carries them, which only narrows access.
- **Failed attempt:** The first version missed a restore whose replica was stopped before it logged the new incarnation.
  An independent test then showed that a follower could copy the old revocations after the restored replica had stopped announcing the restore. It now checks its own log's restore id (`CarriedAccessTest`).
- **Test:** `TicketCommandTest.shouldNotCarryResetRevocationsOfARestoredMatch`, which failed before.
- **Cost:** 4 bytes per reset ticket.
