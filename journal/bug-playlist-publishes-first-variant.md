# The first variant of a master playlist was published

- **Found by:** The independent test of clients, as a lead.
- **Symptom:** An HLS source was published from its 64x36 variant, if that came first.
- **Cause:** The decoder always mapped the first video track.
- **Fix:** For a URL whose path ends in `.m3u8` or `.mpd`, ffmpeg selects the largest picture.
- **Test:** `SourceRecoveryTest.publishesTheLargestVariantOfAPlaylist`.
- **Cost:** The sound still comes from the first audio track, so two variants may be downloaded.
