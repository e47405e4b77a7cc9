# A follower listed a deadline that no leader had signed

- **Found by:** The independent check of recorded histories.
- **Symptom:** `deadline_ms` of a new segment changed in the next read.
- **Cause:** Between the commit and the notice, a follower assumed the earliest possible deadline, and also signed it for edges.
- **Fix:** No replica assumes one. A listing waits up to 1 s for the log to hold it, and gives 503 if it is still unknown. An edge repeats its fetch.
- **Test:** `TimelineTest.shouldSignNoManifestOnAFollowerThatLacksTheDeadline`.
- **Cost:** A listing of the newest segment can wait for one commit.
