# After a restore, running phones omitted an outcome

- **Found by:** `promise-check/run match`.
- **Symptom:** 14 of 16 phones skipped segment 48 before a restore, and continued with 50. Segment 49 was saved from the publisher's backlog.
- **Cause:** The [position from before the restore](bug-restore-repeats-outcomes.md) was only a lower bound. The phone chose its first segment as a new viewer does, and passed one that was mostly captured before the last playout delay.
- **Fix:** A phone that watched the stream at the restore continues with exactly its next number, unless that is beyond the number being captured.
- **Test:** `RestoredMatchTest.shouldOmitNoOutcomeIfTheRestoredMatchContinuesTheNumbers`, whose cases of 200 ms failed before.
