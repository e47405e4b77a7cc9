# An fsync could miss a write-back error

- **Found by:** The review of a869f147, as a suspicion. No real loss was reproduced.
- **Symptom:** A file that was renamed between the start of a sync and its fsync was skipped as deleted. An error of an evicted inode would have been lost too.
- **Cause:** `FileDisk` closed each file after a write, and opened it again by name for the fsync.
- **Fix:** It holds a descriptor from before the first write until the sync, for up to 256 files per sync.
- **Test:** `DiskContractTest.shouldSyncThroughADescriptorFromBeforeTheWrite`.
- **Cost:** None: the open only happens earlier.
