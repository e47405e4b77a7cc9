# Lost live sound was only logged

- **Found by:** Reading the [track changes](../live-track-changes.md) that still reconnect.
- **Symptom:** After a change of the audio codec in RTSP, or in live HLS that ffmpeg fetches, 2 s of silence were published before the reconnection, and `status` showed nothing. Neither did it for a track without a decoder, for sound that arrived after its pictures, or for a reconnection of under 0.75 s.
- **Cause:** The origin [finds losses in capture times](../dropped-video.md), which silence does not change.
- **Fix:** The publisher adds these four to the total that its probes carry. Sound and video share that total, and the problem names both.
- **Test:** `TrackChangeTest.countsTheSoundThatAChangeInLiveHlsCosts`, `SynchroniserTest.countsSoundThatArrivesAfterItsPictures`. The short reconnection depends on real time, and has no test.
- **Limit:** The reconnection itself stays, because RTSP is no single stream of bytes. ffmpeg drops RTP packets of an undeclared payload type without a message, which looks like a source that has stopped its sound.
