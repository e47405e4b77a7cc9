# A replica with a hung disk answered from old state

- **Found by:** The independent test of the origin.
- **Symptom:** A successful cut got 404, and `/healthz` stayed 200.
- **Cause:** That of [the slow follower](bug-change-not-visible-on-slow-follower.md). Health also ignored lag.
- **Fix:** The read barrier runs twice a second. A replica that has not passed it for 3 s reports `lagging`.
- **Test:** `CommandOutcomeTest.shouldReportAFollowerThatGetsHeartbeatsButNoEntries`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
