# A restart reset the count of mobile data

- **Found by:** The independent audit of the clients, in the code; reproduced in virtual time.
- **Symptom:** A phone that had reached its fan's limit downloaded as much again after each restart.
- **Cause:** The limit was saved, but the count was not.
- **Fix:** The phone saves the count in its cache every 2 s, and continues it in the same match. Uploads and thumbnails stay outside it: the limit is on downloaded video, and the fan chooses those.
- **Test:** `TowerBudgetTest.shouldCountMobileDataAcrossRestartsWithinOneMatch`, which failed before.
- **Cost:** One write of 24 bytes every 2 s. A crash forgets the last 2 s.
