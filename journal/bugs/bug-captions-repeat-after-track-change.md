# Captions were repeated after a change of tracks

- **Found by:** The independent test a869-reports.
- **Symptom:** When an audio track started late, the captions since the latest key frame were published twice.
- **Cause:** The new decoder process repeats that group of pictures. Its pictures were filtered, but its captions were not. The same held for pictures that HLS or DASH repeats.
- **Fix:** `CaptionFilter` pairs the captions with the decoded pictures by their order, and drops those of a repeated picture. Skipping a count of captions would not do: with B-frames, the earlier process ends with a gap in the presentation order.
- **Test:** `CaptionTest.keepsEachCaptionOnceAtALateAudioTrack`.
- **Cost:** A picture's captions are queued after the picture, and so may join the next one.
