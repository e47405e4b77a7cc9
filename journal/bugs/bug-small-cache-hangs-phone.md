# A small cache hung the phone

- **Found by:** The independent test of the clients, at a869f147.
- **Symptom:** With `--cache-mb 2`, opening a replay of 30 s made the protocol thread loop without end.
- **Cause:** Needed segments filled the cache, so an overheard generation was evicted as it was stored. The window decoder then solved it again.
- **Fix:** Nothing is evicted during the event that stores it, which also excludes two generations that evict each other.
- **Cost:** The cache can exceed its limit by one event's generations, until the next one.
- **Test:** `SegmentCacheTest.shouldDecodeAnOverheardWindowOnceWithAFullCache`.
