# An RTMP sender with a late track was disconnected endlessly

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The independent test of ingest.
- **Symptom:** Tracks that started 500 ms apart gave no usable video.
- **Cause:** ffmpeg's FLV demuxer knows only the tracks that its 200 ms probe has seen.
- **Fix:** `FlvWriter` starts at the first picture, and declares AAC itself if no audio has come. A late track in another codec is remembered for the next
  connection. A pulled source gets a long probe after two such failures.
- **Test:** `TransportTest`.
- **Cost:** A late track that is not AAC costs one reconnection.
