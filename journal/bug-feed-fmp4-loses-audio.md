# A fan's fragmented MP4 was published mute

- **Found by:** The independent test of ingest.
- **Symptom:** Fragments of 1 s gave only silence.
- **Cause:** As in [HLS](bug-hls-fmp4-loses-audio.md).
- **Fix:** The same. A feed's bytes pass through the origin, so `FragmentScanner` also reads whether the arriving fragment has a second track, and then no pause
  counts.
- **Test:** `TransportTest`.
- **Cost:** As in HLS.
