# An approval filled every replica's disk again and again

- **Found by:** The independent test a869-storage. One approval on low disks caused 16 elections in 40 s.
- **Cause:** The copy of the upload was written without a check of the free space.
- **Fix:** A replica claims only what leaves 256 MiB free, and checks again for each piece. The recovery of a fan's camera leaves 128 MiB. `status` names the waiting upload.
- **Cost:** An approval waits until the file and 512 MiB more are free.
- **Test:** `FanUploadTest.shouldCopyNoByteOfARecordingThatWouldTakeTheReserve`, `UploadQueueTest.shouldReportAnUploadThatLacksDiskSpace`.
