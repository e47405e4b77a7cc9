# A changed audio track stayed mute

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The independent test of ingest.
- **Symptom:** A new PID or codec in MPEG-TS gave silence without a warning.
- **Cause:** Only a connection that had never had audio reacted to a new track, and decoding errors were ignored.
- **Fix:** `TrackMonitor` reconnects after 60 pictures without sound that follow a new track, a decoding error or a new program table. Errors alone missed AC-3
  to AAC, whose parser discards the frames silently; the decoder therefore logs at the verbose level, which reports the table.
- **Test:** `SourceRecoveryTest.reconnectsAfterATrackChanges`.
- **Cost:** About 2 s of silence and one reconnection.
