# A fan's fragmented MP4 was published mute

- **Found by:** The independent test of ingest.
- **Symptom:** Fragments of 1 s gave only silence.
- **Cause:** As in [HLS](bug-hls-fmp4-loses-audio.md).
- **Fix:** The same.
- **Test:** `TransportTest`.
- **Cost:** As in HLS.
