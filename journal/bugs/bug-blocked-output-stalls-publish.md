# A blocked standard output stalled `publish`

- **Found by:** A reading of the code.
- **Symptom:** No further segment was saved.
- **Cause:** The JSON lines were printed on the publisher's event loop.
- **Fix:** Another thread prints them.
- **Test:** `PublishSourceTest.shouldPublishWhileStandardOutputIsBlocked`.
- **Cost:** Unread lines stay in memory.
