# RTSP dropped its second frame

- **Found by:** `TransportTest`, which then tolerated it.
- **Symptom:** Frames 0, 2, 3 were published.
- **Cause:** The first RTP picture leaves ffmpeg's parser without its timestamp and gets 0. It was sent at -24 ms, so the second, at 9 ms, passed for a surplus frame.
- **Fix:** The first picture waits for the second, and is placed one frame before it. The filter for high frame rates spares both.
- **Test:** `TransportTest.keepsEveryFrameAndTheTone`, whose RTSP cases now require every frame.
- **Cost:** None: a chunk needs six pictures anyway.
