# A full leader kept leading if it could not reach one follower

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** Nothing was acknowledged for 30 s, although the followers were a healthy majority.
- **Cause:** The leader stepped down only if it heard both peers itself.
- **Fix:** A status says whether its sender hears the third replica as healthy, and one such peer suffices.
- **Test:** `DegradedDiskTest.shouldReplaceADegradedLeaderThatReachesOnlyOneFollower`.
- **Cost:** None known; not measured.
