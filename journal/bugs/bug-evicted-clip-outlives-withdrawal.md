# An evicted clip outlived its withdrawal

- **Found by:** The independent test a869-phones.
- **Symptom:** With over 1,024 later clips, a phone that slept through an old clip's withdrawal kept listing and serving it.
- **Cause:** The protocol evicted the entry silently, so no later gap made it unconfirmed for the listeners.
- **Fix:** An eviction is reported as unconfirmed. Pinned clips are evicted last.
- **Cost:** The page lists only 1,024 clips; older ones still play by name.
- **Test:** `CatalogueGapTest.shouldReportEvictedClipAsUnconfirmed`.
