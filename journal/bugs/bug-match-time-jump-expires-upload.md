# Two restarts expired an upload seconds after its last piece

- **Found by:** The independent test a869-storage. It was refused after 18 s, as idle for 15 minutes.
- **Cause:** Its age was match time, which jumps at a restart without a witness.
- **Fix:** The leader measures the time for which it has served. Any piece or `start` restarts that, also a refused one.
- **Cost:** A new leader starts the 15 minutes again.
- **Test:** `UploadQueueTest.shouldExpireATransferOnlyAfterFifteenServedMinutesWithoutARequest`.
