# With many revocations, a rotation stopped video

- **Found by:** The independent test of relaying.
- **Symptom:** With 998,000 revocations, a gap of 5 s.
- **Cause:** The leader answered each heartbeat of a resetting edge with a replay of 5 MB.
- **Fix:** A rotation needs no replay. An equal replay is repeated only after 40 ms plus 1 µs per byte, and the manifest cache holds the largest one. An edge gets paged clip entries only with the last page.
- **Test:** `EdgeReplayTest.shouldSendOneReplayToARestartedEdge`, `EdgeReplayTest.shouldRenewTheCatalogueWithoutAReplayOrAGapInTheTimeline`.
- **Cost:** Not measured.
