# A restart of all servers dropped pending outcomes

- **Found by:** The independent test of a cluster's history.
- **Symptom:** With a playout delay of 30 s, eleven saved segments that a phone still awaited got no outcome.
- **Cause:** After the jump of match time they looked expired for 10 minutes, and the phone withheld them with the unused numbers. A phone without any outcome yet also chose its first number again, by the new time.
- **Fix:** It passes only the [gaps that the timeline lists](bug-offline-phone-misses-time-jump.md), and keeps its first number across a jump.
- **Test:** `FormatChangeTest.shouldSkipWhatItStillAwaitedWhenMatchTimeJumped`, which failed before.
