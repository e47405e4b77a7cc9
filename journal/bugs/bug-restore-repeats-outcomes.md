# After a restore, running phones repeated outcomes

- **Found by:** `promise-check/run match`.
- **Symptom:** All phones skipped segments 45 and 46 during the outage, and then played them from the publisher's backlog.
- **Cause:** A restore discards the playout position, because an older backup may use lower numbers. A recent one continues the same schedule.
- **Fix:** The phone keeps its position in a stream of the same id, unless that is beyond the number being captured.
- **Test:** `RestoredMatchTest.shouldRepeatNoOutcomeIfTheRestoredMatchContinuesTheNumbers`, which failed before. The check then passed in two of two runs on 12 cores; on three it cannot finish.
- **Cost:** That backlog is skipped, as after any outage.

The same run reported a clip request that was never served. It was pending at the restore, which ends requests with `MATCH_CHANGED`, and the probe ignored that callback.
The probe now repeats the request, which must still be served, and the check refuses any failure before the restore.
