# A jump of match time made an old spool look new

- **Found by:** The independent review of the publisher's fixes.
- **Symptom:** After a restart of the origin, a drain appended 8 s that the stream already had.
- **Cause:** Local times from before the jump were converted with the offset after it.
- **Fix:** `ClockJumps` subtracts the jumps that followed the capture before the leader compares it.
- **Test:** `SpooledVideoTest.shouldDiscardAStandbysOldVideoAfterAJumpOfMatchTime`.
- **Cost:** Not measured.
