# A phone that missed a jump of match time gave no outcome for saved video

- **Found by:** The independent review of the phones' fixes.
- **Symptom:** A phone was offline while all servers restarted. About 65 segments that were saved before its return got no outcome, so an app never requested them.
- **Cause:** To suppress the jump's unused numbers, the phone withheld every number that had expired when it learned the new time.
- **Fix:** It withholds only those that expired before its last earlier timeline, on its own clock. No later segment can be older.
- **Test:** `FormatChangeTest.shouldSkipWhatWasSavedSinceAJumpOfMatchTimeThatThePhoneMissed`, which failed before.
- **Cost:** These skips come at the phone's return, after their deadlines, and include unused numbers for the length of the outage.
- **Open:** Across two reservations, the phone sees one jump, and passes the video between them without outcomes. Only a walk along the manifests finds it, and outcomes are in order, so live video would wait for that walk.
  Test, expected to fail: `FormatChangeTest.shouldSkipWhatWasSavedBetweenTwoMissedReservations`.
