# A second audio track silenced MP4 with separate fragments

- **Found by:** The independent verification of the ingest fixes.
- **Symptom:** Most of the selected track's sound was replaced by silence.
- **Cause:** Two headers without a frame between them counted as one fragment of both tracks, after which a single header meant absent sound. An unselected track yields
  no frames. The headers of a short separate fragment are adjacent too.
- **Fix:** It takes a header for every track. Once fragments exceed 0.5 s, the sound of such a fragment must also have followed without another header.
- **Test:** `TransportTest.keepsEveryFrameAndTheTone`, `SynchroniserTest.keepsSeparateSoundBesideAnUnselectedTrack`, `FragmentTrackerTest`.
- **Cost:** A source that declares a track which its fragments never hold gets the [longer delay](bug-absent-mp4-audio-delays-video.md) while its sound is absent.
