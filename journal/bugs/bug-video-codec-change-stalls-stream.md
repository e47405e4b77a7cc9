# A changed video codec stalled the stream

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The independent test of ingest.
- **Symptom:** H.264 to MPEG-2 gave a few wrong pictures and no warning.
- **Cause:** Each wrong picture reset the stall timeout.
- **Fix:** `TrackMonitor` reconnects once decoding errors exceed pictures by 75.
- **Test:** `SourceRecoveryTest.reconnectsAfterATrackChanges`.
- **Cost:** Not measured.
