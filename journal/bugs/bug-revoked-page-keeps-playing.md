# The page kept playing a replay after a revocation

- **Found by:** The independent test a869-phones.
- **Symptom:** An open replay played on, and "Again" repeated it without limit.
- **Cause:** The page ended a replay only for a withdrawal or a stopped camera, and the browser kept its buffer.
- **Fix:** `/api/state` has a `video_epoch`, at whose change the page discards its buffer. A replay also ends when its clip is unconfirmed.
- **Cost:** A phone that wakes after more than 64 entries ends its open replay, even if the lookup then confirms the clip.
- **Test:** `ReplayPageTest.discardsADownloadedReplayThatThePhoneMayNoLongerPlay`.
