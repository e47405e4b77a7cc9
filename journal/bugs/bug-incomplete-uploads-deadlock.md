# Incomplete uploads shared the space until none could finish

- **Found by:** The independent test a869-limits. 300 uploads of 100 MiB stalled at 16 GiB, and all expired.
- **Cause:** Only stored bytes counted, and all transfers advance equally.
- **Fix:** The first piece reserves the whole size, within 16 GiB and on the leader's disk. See [the design](../upload-decisions.md).
- **Cost:** A `start` that succeeded can be followed by 429 or 507 for the first piece.
- **Test:** `UploadQueueTest.shouldReserveAnUploadsSizeWithItsFirstPiece`, `shouldAdmitOnlyTheUploadsThatTheDiskCanCompleteAndCheck`.
