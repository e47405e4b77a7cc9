# A stale edge made a phone condemn the origin's key

**Found by** the independent reproduction of leads. `phone` exited with a wrong-key error although its key was right.

**Cause.** Any rejected directory from an edge counted, also one under a retired key.

**Fix.** The failure is reported only while the pinned key has verified no record.

**Test.** `StaleServerTest.shouldNotReportWrongKeyForDirectoryUnderRetiredKey`.

**Cost.** Not measured.
