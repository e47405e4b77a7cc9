# A delayed piece entered the upload that followed a deletion

- **Found by:** A tester's reading of the code.
- **Cause:** A key gave the same name again after a deletion or a replacement, and a piece names only the upload and an offset.
- **Fix:** No name is used twice. The key gets the next name of a sequence.
- **Cost:** A client must use the name that its latest `start` returned.
- **Test:** `FanUploadTest.shouldKeepADeletedTransfersPiecesOutOfTheNextUnderItsKey`, `UploadQueueTest.shouldNotReviveADeletedUploadForDelayedRequests`.
