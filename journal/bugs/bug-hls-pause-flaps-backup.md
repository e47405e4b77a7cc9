# A backup interrupted HLS at every segment

- **Found by:** The independent test of ingest.
- **Symptom:** One pause caused 9 switches in 55 s.
- **Cause:** The pacer caught up after the pause, which spent the jitter buffer for good.
- **Fix:** A late chunk restarts the pacer's clock. After an interruption, it also waits 4 s for the playlist's polling jitter.
- **Test:** `PacerTest`.
- **Cost:** The delay grows by the pause and 4 s, less the buffer.
