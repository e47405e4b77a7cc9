# An unusable cache directory was accepted

**Found by** the independent test of the client library. `phone` ran on a read-only directory, and on one that another process used.

**Cause.** Only the lock file was opened. A refused second client also closed a descriptor of it, which releases the process's POSIX lock.

**Fix.** The store creates a file at the start. `DirectoryLock` checks the process's own directories before it opens the lock file.

**Test.** `DiskContentStoreTest.directoryThatRefusesNewFilesIsRefused`. The second case needs two processes, and has no unit test.

**Cost.** Not measured.
