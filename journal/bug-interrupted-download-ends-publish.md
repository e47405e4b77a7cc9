# An interrupted download ended or repeated a recording

- **Found by:** A search for other truncated inputs.
- **Symptom:** If an HTTP connection ended early, `publish` ended an MP4 or Matroska recording there without a message, and started MPEG-TS again. MPEG-TS that began between
  two key frames repeated without end.
- **Cause:** ffmpeg exits with 0 after a read error. Any logged error, also a decoder's, made a recording without a duration pass for a live source.
- **Fix:** ffmpeg resumes the download at its offset. If it cannot, `publish` saves what it has and exits with 2. A recording is recognised by its size alone. An HLS segment that cannot be fetched gets a warning.
- **Test:** `SourceRecoveryTest.resumesAnInterruptedDownloadOrFails`, `endsWithARecordingThatStartsBetweenKeyFrames`.
- **Cost:** One ffprobe at the first end of a live HTTP source, also after an error.
