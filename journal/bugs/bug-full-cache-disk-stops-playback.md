# A full cache disk ended playback

**Found by** the independent test of the client library. With a full or deleted cache, no segment played whole.

**Cause.** The store held the only copy of a decoded generation, and dropped it when its write failed.

**Fix.** What the disk does not take stays in memory, and a deleted directory is created and locked again.

**Test.** `DiskContentStoreTest`.

**Cost.** Up to 40 MiB of memory while the disk fails.
