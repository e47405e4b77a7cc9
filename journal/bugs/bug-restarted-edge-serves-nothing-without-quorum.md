# A restarted edge served nothing without a majority

- **Found by:** The independent test of relaying.
- **Symptom:** 0 of 20 saved segments in 60 s.
- **Cause:** Only a leader gave an edge the time, the directory and the key.
- **Fix:** A caught-up replica without a majority for 3 s does, to an edge without any state. It sends no timeline, so the edge stays stale.
- **Test:** `EdgeReplayTest.shouldServeARestartedEdgeWithoutAMajority`.
- **Cost:** That edge lacks the revocations that the replica missed, and every key that was released after them.
