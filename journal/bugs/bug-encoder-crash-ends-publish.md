# A killed encoder ended `publish`

- **Found by:** The independent test of clients.
- **Symptom:** It exited with the advice to install ffmpeg.
- **Cause:** Every encoder failure counted as an unsuitable installation.
- **Fix:** A failure after the first frame reconnects a live source.
- **Test:** `SourceRecoveryTest.reconnectsAfterItsEncoderDies`.
- **Cost:** Not measured.
