# A follower that had stored nothing for minutes never caught up

- **Found by:** The independent test a869-storage.
- **Symptom:** After six minutes of a full disk beside 16 streams of 100 ms, the follower stayed at full CPU, also once the space was free.
- **Cause:** `DeadlineStore` kept each proposal until its entry was applied, scanned all of them for each new one, and sent all in each pong. `WireWriter.writeList` also wrapped counts above 65,535.
- **Fix:** The store keeps the latest 1,024, as a restart does, and only a pong scans them. `writeList` throws. A hung sync no longer collects answers, notes and unsynced files without a bound.
- **Test:** `StorageLimitsTest.shouldBoundTheDeadlinesThatALaggingFollowerReports`, `WireReaderTest.shouldRefuseToWriteAListWhoseCountWouldWrap`.
- **Cost:** None. In the same case the follower takes 25 % of a core throughout, and is current 7 s after the repair (one run). An empty follower copied 864,000 segments beside 16 live streams in 601 s, at a steady 1,700 to 2,300 files a second once it had the log (one run, all processes on three cores of a busy host).
