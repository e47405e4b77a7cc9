# MPEG-TS and raw H.264 files did not loop

- **Found by:** The independent test of clients.
- **Symptom:** Each repetition lost its first group of pictures, or video stopped.
- **Cause:** `-stream_loop` seeks, which these formats do badly or not at all.
- **Fix:** They are opened again instead.
- **Test:** `SourceRecoveryTest.loopsAFileWithoutAnIndex`.
- **Cost:** Each repetition restarts ffmpeg; the pause was not measured.
