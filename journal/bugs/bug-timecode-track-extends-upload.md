# A timecode track extended an upload

- **Found by:** The independent test of clients.
- **Symptom:** 5 s that were trimmed from 40 s became a 40 s replay. 1b9a51d0 was not affected.
- **Cause:** [The last picture](bug-silent-upload-loses-still-pictures.md) lasted until the container's end, which is that of its longest track.
- **Fix:** In a file with data or subtitles, the video track's own end counts.
- **Failed attempt:** Ignoring the end in such a file, which cut the last slide beside a chapter track.
- **Test:** `SourceRecoveryTest.keepsTheLastPictureBesideAChapterTrack`, `SourceRecoveryTest.ignoresTheDurationOfATimecodeTrack`.
- **Cost:** At an HTTP URL, the last picture of such a recording lasts only until the sound ends.
