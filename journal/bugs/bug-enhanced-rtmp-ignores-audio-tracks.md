# `--audio-track 2` gave silence in Enhanced RTMP

- **Found by:** The independent test a869-reports.
- **Symptom:** A sender with two AAC tracks was published silent, and was said to lack the second one.
- **Cause:** `FlvDemuxer` discarded multitrack tags.
- **Fix:** `MultitrackAudio` extracts the selected track from each of the three layouts, and writes AAC as a legacy tag, which every ffmpeg reads.
- **Test:** `DemuxerTest.selectsAnAudioTrackOfEnhancedRtmp`.
- **Cost:** None.
