# A drained spool hid the pause before it

- **Found by:** The independent test of the origin.
- **Symptom:** Video from a run that never reached the origin got the next number after a pause of 10 s.
- **Cause:** Such a run kept its capture times only in memory.
- **Fix:** The spool stores the publisher's own time of each chunk, and any later run converts it to match time.
- **Test:** `SpooledVideoTest.shouldLeaveAGapBeforeTheVideoOfARunThatNeverReachedTheOrigin`.
- **Cost:** Spool format 3, with 8 more bytes per chunk. A step of the publisher's wall clock between the two runs shifts these times; if they then precede the last saved segment, the video is discarded and `publish` reports it.
