# A late key rotation stopped live video

- **Found by:** The independent check of recorded histories.
- **Symptom:** With 10,000 catalogue entries, no commit for up to 8.9 s.
- **Cause:** Each edge restarted its replay, and the leader signed 500 entries for each of its heartbeats.
- **Fix:** An edge keeps its position, and fetches a page of renewed entries per heartbeat, newest first. The leader signs each once, and at most 64 per page.
- **Test:** `EdgeReplayTest.shouldRenewTheCatalogueWithoutAReplayOrAGapInTheTimeline`.
- **Cost:** The leader keeps the signed entries in memory. An edge renews at least 1,280 per second, and a lookup of an older clip waits for that.
