# ffmpeg 9 lost sound at a source's start

- **Found by:** A run of the tests on ffmpeg 9.
- **Symptom:** FLV that arrived in a burst lost 0.3 s.
- **Cause:** Its audio thread trailed the video thread by more than the timeout, which counts video time.
- **Fix:** For 150 ms of real time after any sound, the timeout is 1 s longer. A source in real time is past that before it times out.
- **Test:** `TransportTest` on ffmpeg 9, `SynchroniserTest.waitsForTheAudioThreadDuringABurst`.
- **Cost:** Not measured.
