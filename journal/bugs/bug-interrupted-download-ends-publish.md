# An interrupted download ended or repeated a recording

- **Found by:** A search for other truncated inputs.
- **Symptom:** If an HTTP connection ended early, `publish` ended an MP4 or Matroska recording there without a message, and started MPEG-TS again. MPEG-TS that began between
  two key frames repeated without end.
- **Cause:** ffmpeg exits with 0 after a read error. Any logged error, also a decoder's, made a recording without a duration pass for a live source.
- **Fix:** ffmpeg resumes the download at its offset. If it cannot, `publish` saves what it has and exits with 2. A decoder's errors no longer hide a recording. An HLS segment that cannot be fetched gets a warning.
- **Failed attempt:** The independent verification showed that the first version ended a live source with a placeholder `Content-Length`, and that a picture's URL refused the option.
  A source that ends prematurely is now live unless it declares a duration that its frames have not exceeded.
- **Test:** `SourceRecoveryTest.reconnectsToALiveSourceWithAPlaceholderLength`, `opensAPictureWhoseUrlHasAQuery`,
  `SourceRecoveryTest.resumesAnInterruptedDownloadOrFails`, `endsWithARecordingThatStartsBetweenKeyFrames`.
- **Cost:** One ffprobe at the first end of a live HTTP source, also after an error. MPEG-TS from a server without ranges still starts again, with a warning.
- **Regression:** ffmpeg 9 also reports an error during demuxing at the end of whole MP4 without a size. The first version ignored that line for all MP4, so a placeholder length ended `publish` there.
  ffmpeg 5.1 reports one if a server ends such a response by closing the connection, which gave a whole recording exit code 2. A read error now proves a truncation only if the size is known.
  `HttpRecordingTest.endsWithAWholeRecordingWhoseServerGivesNoLength` shows the second case.
