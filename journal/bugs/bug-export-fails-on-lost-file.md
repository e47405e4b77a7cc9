# One lost file failed the whole `export`

- **Found by:** The independent review of the origin's fixes, after a restore with `--allow-partial`.
- **Symptom:** `export` of a stream wrote nothing, however much of it was intact.
- **Cause:** It could not tell a lost file from any other 503, and the segments up to the next key frame need the lost one.
- **Fix:** If no replica serves a segment and a majority answers that it lacks the file, `export` continues at the next key frame.
  It keeps the MP4 file, prints `omitted_segments`, and exits with 1. A replica that knows that both peers lack the file answers at once, not after 1 s.
- **Test:** `ExportCommandTest.shouldExportTheRemainingVideoAndFailIfAFileIsLost`.
- **Cost:** None. A clip that needs a lost file still fails, and now says why, because its points would no longer match its video.
