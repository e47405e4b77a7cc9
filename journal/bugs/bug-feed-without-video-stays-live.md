# A feed that lost its picture stayed live

- **Found by:** The independent test of clients.
- **Symptom:** After the video track of a fan's camera ended, its sound kept it listed for up to 15 minutes, and its viewers waited.
- **Cause:** Every piece counted as video.
- **Fix:** 15 s of decoded sound after the last picture end the feed. A timer on pictures was rejected, because a long fragment has none until it arrives.
- **Test:** `FeedTimeoutTest.shouldEndACameraThatSendsOnlySound`.
- **Cost:** None.
