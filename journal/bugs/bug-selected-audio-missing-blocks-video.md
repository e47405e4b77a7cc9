# Unusable audio blocked all video

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The independent test of clients.
- **Symptom:** An absent `--audio-track` or channel, or a codec without a decoder, failed every connection.
- **Cause:** One ffmpeg decodes both tracks.
- **Fix:** Absent audio [is replaced by silence](bug-listener-disconnects-next-sender.md). Without a decoder, the next connection of a live source is silent, with a warning, unless its audio can be decoded. The first version lacked that
  condition; the review of the fix showed that it muted the next, healthy sender, and a track that appeared later.
- **Test:** `SourceRecoveryTest.publishesVideoThatLacksTheSelectedAudio`, `publishesVideoWhoseAudioHasNoDecoder`.
- **Cost:** One more reconnection when the tracks change.
