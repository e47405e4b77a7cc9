# A changed video codec stalled the stream

- **Found by:** The independent test of ingest.
- **Symptom:** H.264 to MPEG-2 gave a few wrong pictures and no warning.
- **Cause:** Each wrong picture reset the stall timeout.
- **Fix:** `TrackMonitor` reconnects once decoding errors exceed pictures by 75.
- **Test:** `SourceRecoveryTest.reconnectsAfterATrackChanges`.
- **Cost:** Not measured.
