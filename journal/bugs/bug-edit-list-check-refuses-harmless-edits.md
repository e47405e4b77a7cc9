# Edits of unpublished sound were refused

- **Found by:** The test of the cameras' fixes.
- **Symptom:** A MOV file was refused for a gap in an unselected or muted audio track, or for a final empty edit of 40 ms.
- **Cause:** `EditListCheck` examined every track, and took each later empty edit for a gap.
- **Fix:** It examines only the published tracks, and allows a final empty edit of up to 0.1 s in the sound.
- **Test:** `EditListCheckTest.checksOnlyThePublishedAudioTrack`.
- **Cost:** ffmpeg can fill that edit with up to 0.1 s of sound from the start of the media.
