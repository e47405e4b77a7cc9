# With `--audio-track`, a recording at an HTTP URL never ended

- **Found by:** A reading of the code.
- **Symptom:** An MPEG-TS file was published again and again.
- **Cause:** ffprobe, which finds the file's size, failed on the decoder's `-discard` options.
- **Fix:** `Input` keeps the options apart that only the decoder gets.
- **Test:** `SourceRecoveryTest.endsWithARecordingWhoseAudioTrackIsSelected`.
- **Cost:** None.
