# Unusable audio blocked all video

- **Found by:** The independent test of clients.
- **Symptom:** An absent `--audio-track` or channel, or a codec without a decoder, failed every connection.
- **Cause:** One ffmpeg decodes both tracks.
- **Fix:** The next connection of a live source is silent, with a warning.
- **Test:** `SourceRecoveryTest.publishesVideoThatLacksTheSelectedAudio`, `publishesVideoWhoseAudioHasNoDecoder`.
- **Cost:** Sound is tried again only at the following reconnection.
