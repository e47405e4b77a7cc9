# The first uploads of a match deposed the leader

- **Found by:** The independent test a869-limits. 120 starts in 3 s started 132 processes.
- **Cause:** Each request that missed the cache ran its own trial of the sandbox.
- **Fix:** `InstalledProgram` runs one trial under a lock, and keeps a failure for 2 s.
- **Cost:** None measured.
- **Test:** `SandboxTest.runsOneTrialForConcurrentCallers`.
