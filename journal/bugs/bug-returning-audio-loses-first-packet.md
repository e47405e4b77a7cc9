# Returning live audio lost its first packet

- **Found by:** `TransportTest`, with audio that starts 2 s late in live MPEG-TS or RTMP.
- **Symptom:** The first 0.1 to 0.3 s of the sound were silent.
- **Cause:** While audio was absent, silence kept up with the video. A muxer sends an audio packet after the pictures that it covers.
- **Fix:** Silence trails the video by 400 ms in containers that collect audio, and by at least 50 ms in the others. A source without an audio track is not delayed.
- **Test:** `SynchroniserTest.keepsTheFirstPacketOfReturningAudio`, `TransportTest`.
- **Cost:** That delay lasts as long as the audio is absent. An RTMP sender always counts as having an audio track: without one, its segments were saved
  0.15 s after their end, against 0.02 s in 1b9a51d0 (median of one run).
