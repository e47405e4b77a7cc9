# An HLS reconnection repeated video

- **Found by:** The independent test of ingest.
- **Symptom:** After one failed segment, 57 frames were saved twice.
- **Cause:** Three unseen pictures ended the filter, here those of the failed segment.
- **Fix:** Pictures in a gap of the published ones, or after a match, are dropped up to the last published timestamp. A still picture that goes on matching
  after a wait for the source counts as a restarted encoder.
- **Test:** `RepeatFilterTest`, with `admitsAnEncoderThatRestartsOnAStillPicture` for that lead.
- **Cost:** Not measured.
