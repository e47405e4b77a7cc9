# One Status disabled an edge's downloader limit

- **Found by:** The independent test of the relaying.
- **Symptom:** After a Status with `requestedAtUs` of -2^63, all 60 sessions downloaded at once; the limit was 18.
- **Cause:** The shortest round trip overflowed, so every confirmed slot expired at once.
- **Fix:** A negative or future time confirms nothing. The other times that an edge subtracts, and `queuedByteCount`, are checked when they are parsed. 13 of the 60 sessions now download at once.
- **Test:** `DownloaderBudgetTest.shouldIgnoreConfirmationTimeOutOfRange`, `TowerMessageTest.shouldRejectUplinkFieldOutOfRange`.
- **Cost:** Not measured.
