# A timecode track extended an upload

- **Found by:** The independent test of clients.
- **Symptom:** 5 s that were trimmed from 40 s became a 40 s replay. 1b9a51d0 was not affected.
- **Cause:** [The last picture](bug-silent-upload-loses-still-pictures.md) lasted until the container's end, which is that of its longest track.
- **Fix:** That end counts only in a file without data tracks, as already without subtitles.
- **Test:** `SourceRecoveryTest.ignoresTheDurationOfATimecodeTrack`.
- **Cost:** In such a file, the last picture lasts only until the sound ends.
