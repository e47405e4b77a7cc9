# An outage of 14 s ended a fan's camera

- **Found by:** The independent test of the clients, at a869f147.
- **Symptom:** The page promises to survive 15 s, but the feed ended with "sent no video for 15 s".
- **Cause:** The origin's 15 s also had to cover the next slice and the phone's reconnection.
- **Fix:** The origin waits for 20 s.
- **Test:** `FeedTimeoutsTest`.
- **Cost:** A camera that vanishes stays listed for 5 s more.
