# RTSP lost the sound before a pause

- **Found by:** `TransportTest` in a full CI run under load.
- **Symptom:** The end of a tone was replaced by silence.
- **Cause:** ffmpeg's RTSP muxer fills a packet for up to 0.7 s, which the small frames of digital silence take. The test's sound arrived up to 0.55 s after its pictures, but
  silence followed them at 0.4 s. Only the allowance for bursts let the test pass, while its sender ran at four times real time.
- **Fix:** Once an RTP source has aggregated frames, silence trails its pictures by 0.75 s.
- **Test:** `SynchroniserTest.keepsAnRtpPacketThatTakesLongToFill`.
- **Cost:** Absent audio delays such a source's video by about 0.8 s, [as it must](bug-absent-mp4-audio-delays-video.md) if no sound is to be lost:
  `SynchroniserTest.absentRtpAudioOfAggregatedFramesDelaysVideoByAtMostHalfASecond` is expected to fail.
- **Narrowed:** One long frame per packet, such as AAC at 8 kHz, also passed for several, and got that delay. `SynchroniserTest.absentRtpAudioOfLongSingleFramesDelaysVideoByAtMostHalfASecond` shows it.
  For the rest, a stopped track and a packet that is still being filled have delivered the same bytes after 0.5 s.
