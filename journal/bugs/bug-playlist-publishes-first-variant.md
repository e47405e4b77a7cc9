# The first variant of a master playlist was published

- **Found by:** The independent test of clients, as a lead.
- **Symptom:** An HLS source was published from its 64x36 variant, if that came first. So was DASH.
- **Cause:** The decoder always mapped the first video track.
- **Fix:** If a playlist has several, ffprobe lists them, and the decoder starts again with the largest up to full HD and that variant's audio.
- **Failed attempt:** ffmpeg's own selection takes the largest picture, but only among those that its probe has sized. The independent review of that fix showed that a
  playlist with a separate audio group then published nothing.
- **Stale variant:** The independent verification stopped only the largest variant, and each reconnection selected it again. After a failure, variants that are ahead of it now win.
- **Test:** `VariantSelectorTest`, `SourceRecoveryTest.publishesTheLargestVariantOfAPlaylist`, `publishesTheVariantUpToFullHdWithItsAudioGroup`, `publishesTheLargestRepresentationOfDash`.
- **Cost:** Each connection to such a source opens it three times.
