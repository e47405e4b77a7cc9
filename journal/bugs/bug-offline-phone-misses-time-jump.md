# A phone that missed a jump of match time gave no outcome for saved video

- **Found by:** The independent review of the phones' fixes.
- **Symptom:** A phone was offline while all servers restarted. About 65 segments that were saved before its return got no outcome, so an app never requested them.
- **Cause:** To suppress the jump's unused numbers, the phone withheld every number that had expired when it learned the new time.
- **First fix:** It withheld only those that expired before its last earlier timeline. Across two outages, or two changes to longer segments, it still inferred one unused range, and passed the video in between.
- **Fix:** The timeline lists each stream's newest seven gaps of 5 minutes' numbers or more. The phone passes exactly those, and after its first outcome withholds no other number.
  A manifest beyond an unknown gap no longer moves the schedule. Asking for the manifests around each gap was rejected unbuilt: outcomes are in order, so live video would wait for the answers.
- **Cost:** 8 bytes per gap in every timeline. The skips come at the phone's return, after their deadlines. A phone that has missed over seven gaps skips every number of the older ones, up to 216,000 per reservation.
- **Test:** In `FormatChangeTest`, each of which failed before: `shouldSkipWhatWasSavedSinceAJumpOfMatchTimeThatThePhoneMissed`, `shouldSkipWhatWasSavedBetweenMissedJumpsOfMatchTime`,
  `shouldSkipWhatWasSavedBetweenTwoMissedChangesToLongerSegments` and `shouldSkipWhatWasSavedBetweenTwoMissedReservations`.
