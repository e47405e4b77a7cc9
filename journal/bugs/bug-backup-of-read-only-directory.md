# `match backup` failed on a read-only data directory

**Found by** a lead of the independent test of the origin. A file system that was remounted read-only after an error is when a backup matters most.

**Cause.** The backup took the origin's exclusive lock, which opens the lock file for writing.

**Fix.** It takes a shared lock, which needs only read access and still excludes an origin. It creates no lock file.

**Test.** `BackupTest.shouldBackUpWriteProtectedDirectories` failed before.

**Cost.** An origin can start during the backup of a directory whose lock file was deleted.
