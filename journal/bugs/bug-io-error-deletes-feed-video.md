# An I/O error or a stalled transcoder deleted a feed's acknowledged video

- **Found by:** Looking for the uploads' mistake elsewhere.
- **Symptom:** The feed ended with "its last video was not saved", although two healthy replicas had its pieces.
- **Cause:** Any exception of its thread, a transcoder that could not start, and a flush of 75 s on the clock each ended the feed, which deletes its pieces.
- **Fix:** The feed stays open, and the next healthy replica gets it. Only 75 s of transcoded output prove that a sender was too far ahead.
- **Test:** `FeedLossTest.shouldHandOverARecoveryThatFailsWithAnIoError`, `FeedTimeoutsTest`.
- **Cost:** An approved recording that crashes ffmpeg on every replica keeps its feed open until an operator withdraws it.
