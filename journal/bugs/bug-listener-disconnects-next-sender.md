# A sender without the selected audio cost the next sender its connection

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** After a sender that lacked `--audio-channels` or `--audio-track`, a listener disconnected the next, correct sender once.
- **Cause:** ffmpeg failed on the missing audio, so the next connection [was opened without any](bug-selected-audio-missing-blocks-video.md).
- **Fix:** Missing audio no longer fails a live source. `pan` mutes a missing channel, the track's selection is optional, and the decoder warns. Neither sender is disconnected.
- **Undecodable audio:** That still fails a connection. The next one now maps the track only if ffmpeg's probe finds it usable, so it suits the same sender and any other.
- **Test:** `SourceRecoveryTest.keepsBothASenderWithoutTheSelectedAudioAndTheNextOne`, `keepsTheSenderThatFollowsOneWithUndecodableAudio`, `publishesNoOtherTrackInsteadOfUndecodableAudio`.
- **Cost:** If that next sender's audio starts after the 200 ms probe, it counts as a track that appears, and is reconnected.
