# A corrupt copy was found only when it was needed

- **Found by:** The review of a869f147.
- **Symptom:** A file that rotted at its size stayed unnoticed until a read, usually after another copy was lost.
- **Cause:** The replicas compared only sizes.
- **Fix:** `BlobScrubber` verifies every file in the background, pass after pass. The status counts the entries whose files a restarted replica has not looked for.
- **Test:** `StorageLimitsTest.shouldRepairACorruptFileThatNothingReads`.
- **Cost:** Up to 16 MB/s of reads on each replica, and less while syncs are slow.
