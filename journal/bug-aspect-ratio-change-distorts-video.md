# A change of aspect ratio distorted the picture

- **Found by:** The independent test of clients.
- **Symptom:** 4:3 was stretched after 16:9.
- **Cause:** The `scale` and `pad` filters computed their sizes once.
- **Fix:** They do so per frame.
- **Test:** `SourceRecoveryTest.followsAChangeOfAspectRatio`.
- **Cost:** Not measured.
- **Still open:** ffmpeg 9 gives its filters the probed aspect ratio for every frame, although its ffprobe shows the change:
  `SourceRecoveryTest.followsAChangeOfAspectRatioThatFfmpegOverrides`, which is expected to fail and runs only on such an ffmpeg.
- **Failed attempts:** `-aspect` and `-sar` are refused or ignored for an input, and without the probe an MPEG-TS input does not open. The log names no new ratio at any level up to debug.
  H.264 logs "Reinit context", but without the reason, so a reconnection on it would also interrupt sources whose ratio has not changed.
