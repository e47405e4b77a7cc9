# A fan published a withdrawn official replay again

- **Found by:** The independent check of recorded histories.
- **Symptom:** The new preview was identical to the withdrawn one.
- **Cause:** Only withdrawn fans' cuts protected their moments.
- **Fix:** Official ones do too, except for the parts that a published replay shows.
- **Test:** `ReplayEditingTest.shouldProtectAWithdrawnOfficialReplayUnlessAPublishedOneShowsIt`.
- **Cost:** Not measured.
