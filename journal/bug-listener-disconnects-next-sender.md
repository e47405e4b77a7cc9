# A sender without the selected audio cost the next sender its connection

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** After a sender that lacked `--audio-channels` or `--audio-track`, a listener disconnected the next, correct sender once.
- **Cause:** ffmpeg failed on the missing audio, so the next connection [was opened without any](bug-selected-audio-missing-blocks-video.md).
- **Fix:** Missing audio no longer fails a live source. `pan` mutes a missing channel, the track's selection is optional, and the decoder warns. Neither sender is disconnected.
- **Test:** `SourceRecoveryTest.keepsBothASenderWithoutTheSelectedAudioAndTheNextOne`.
- **Cost:** None. A codec without a decoder still takes the two reconnections.
