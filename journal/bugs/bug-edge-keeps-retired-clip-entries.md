# An edge kept clip entries under a retired key

- **Found by:** An independent test during the fixes.
- **Symptom:** Phones rejected those entries.
- **Cause:** A replay in flight restored the edge's position after the rotation had reset it.
- **Fix:** The renewal has [its own cursor](bug-key-rotation-stalls-origin.md), which no replay moves.
- **Test:** `EdgeReplayTest.shouldRenewTheCatalogueWithoutAReplayOrAGapInTheTimeline`.
- **Cost:** Not measured.
