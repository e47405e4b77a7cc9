# A follower listed a deadline that no leader had signed

- **Found by:** The independent check of recorded histories.
- **Symptom:** `deadline_ms` of a new segment changed in the next read.
- **Cause:** Between the commit and the notice, a follower assumed the earliest possible deadline, and also signed it for edges.
- **Fix:** No replica assumes one. A listing waits up to 1 s for the log to hold it, and then needs a majority again: the independent review showed that an isolated leader listed its own. An edge repeats its fetch.
- **Test:** `TimelineTest.shouldSignNoManifestOnAFollowerThatLacksTheDeadline`, `ApiConsistencyTest.shouldListNoDeadlineThatOnlyAnIsolatedLeaderKnows`.
- **Cost:** A listing of the newest segment can wait for one commit.
