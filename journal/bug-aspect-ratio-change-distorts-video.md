# A change of aspect ratio distorted the picture

- **Found by:** The independent test of clients.
- **Symptom:** 4:3 was stretched after 16:9.
- **Cause:** The `scale` and `pad` filters computed their sizes once.
- **Fix:** They do so per frame.
- **Test:** `SourceRecoveryTest.followsAChangeOfAspectRatio`.
- **Cost:** Not measured.
- **Still open:** ffmpeg 9 gives its filters the first aspect ratio for every frame, so the picture stays distorted there, and the test fails.
