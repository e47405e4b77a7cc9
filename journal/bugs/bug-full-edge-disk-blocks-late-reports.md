# An edge's full disk blocked late reports

- **Found by:** The test of the phones' fixes.
- **Symptom:** The report lacked a phone's 40 s without a tower link, and exited with 0.
- **Cause:** A phone sent overdue reports only after a confirmation, and an edge that cannot write sends none.
- **Fix:** A TimeReply says that the reports are counted, and whether a confirmation follows. After it, the phone sends the overdue reports that no edge has counted; after a confirmation, all overdue ones.
- **Cost:** One byte per status with a report.
- **Test:** `LatePlaybackTest.shouldSendAnOutagesReportsToAnEdgeThatCannotStoreUntilItHasCountedThem`.
