# Returning live audio loses its first packet (open)

- **Found by:** `TransportTest`, with audio that starts 2 s late in live MPEG-TS or RTMP.
- **Symptom:** The first 0.1 to 0.3 s of the sound are silent.
- **Cause:** While audio is absent, silence keeps up with the video. A muxer sends an audio packet after the pictures that it covers.
- **Attempt:** Silence that trails the video keeps the packet, and recordings and MP4 now use it. In a live stream it would delay all video by 0.5 s for as long as
  audio is absent, so it was not applied there.
- **Test:** `SynchroniserTest.keepsTheFirstPacketOfReturningAudio`, expected to fail.
