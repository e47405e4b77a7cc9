# An RTMP sender without audio lost its last frame

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** 179 of 180 frames were saved, and the log blamed the video.
- **Cause:** `FlvWriter` declares AAC for [a late track](bug-rtmp-late-track-disconnects.md). ffmpeg 5.1 fails at the end of a track that had no frame, before it flushes the video's filters.
- **Fix:** One silent frame follows the declaration.
- **Test:** `TransportTest.keepsTheLastFrameOfAnRtmpSenderWithoutAudio`.
- **Cost:** None.
