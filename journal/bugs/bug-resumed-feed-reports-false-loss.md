# A resumed feed reported a loss although all its video was saved

- **Found by:** The independent test of clients.
- **Symptom:** `DELETE` got 410 for 6 of 42 feeds that were resumed on another replica while their first host ran.
- **Cause:** The first host saved its rest and deleted every copy, after the new host had listed its own. The failed recovery of that copy counted as a loss.
- **Fix:** A deleted recording is a saved one.
- **Test:** `FeedDurabilityTest.shouldReportNoLossForACopyThatIsDeletedBeforeItsRecovery`.
- **Cost:** None.
