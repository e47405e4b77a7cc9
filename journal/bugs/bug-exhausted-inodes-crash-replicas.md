# Replicas exited without free inodes

- **Found by:** The independent test a869-storage.
- **Symptom:** With 1.9 GiB but no inode free, all replicas exited, also after each restart. Nothing warned of a filling disk either.
- **Cause:** The JDK reports only free blocks.
- **Fix:** `Inodes` calls statvfs, and fewer than 256 free inodes count as a full disk. `status` and an alert warn below 1 GiB or 10,000 inodes, and 30 minutes before the video fills either.
- **Test:** `StorageLimitsTest.shouldStopOnlyNewVideoWithoutFreeInodes`, `shouldPredictWhenTheInodesRunOut`; `ProblemRulesTest.shouldWarnBeforeADiskOrItsInodesRunOut`; `scripts/alerts-test.yml`.
- **Cost:** A second statvfs per check of the space, through JNA. Inodes are counted only on 64-bit Linux.
