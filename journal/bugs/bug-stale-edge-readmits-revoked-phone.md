# A stale edge admitted a revoked phone again

- **Found by:** The independent test with recorded histories.
- **Symptom:** With its preferred edge cut from the origin, a revoked phone played 75 of 110 later segments, and its rejection ended and returned every 2 s.
- **Cause:** A rejected phone tries the other edges, and any grant ended the rejection.
- **Fix:** A rejected phone ignores a stale edge's grants.
- **Test:** `StaleServerTest.shouldNotLetStaleEdgeOverruleARevocation`, which failed before.
- **Cost:** A rejection ends only at an edge that reaches the leader.
