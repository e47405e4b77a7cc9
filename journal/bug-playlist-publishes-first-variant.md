# The first variant of a master playlist is published (open)

- **Found by:** The independent test of clients, as a lead.
- **Symptom:** An HLS source was published from its 64x36 variant, if that came first.
- **Cause:** The decoder always mapped the first video track.
- **Failed attempt:** ffmpeg's own selection takes the largest picture, but only among those that its probe has sized. The independent review of that fix showed that a
  playlist with a separate audio group then published nothing, so it was undone. A fix must read the sizes from the master playlist.
- **Test:** `SourceRecoveryTest.publishesTheLargestVariantOfAPlaylist`, expected to fail.
