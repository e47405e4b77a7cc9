# A jump of match time hid a stop

- **Found by:** The independent review of the publisher's fixes.
- **Symptom:** Video of a stop was saved if the origin had restarted without a witness while the publisher was cut off.
- **Cause:** The publisher's capture times were 10 minutes behind the stop's.
- **Fix:** Each chunk also carries its local time, converted when it is sent. `ClockJumps` finds the jumps in the log, and corrects a recorded time if they explain the difference.
- **Review:** A lead of the independent check of recorded histories showed that a step of the origin's wall clocks by over 5 s hid the stop again. After a missed jump, the converted time is now compared with the stops too.
- **Test:** `SpooledVideoTest.shouldDiscardTheVideoOfAStopThatFollowsAJumpOfMatchTime`.
- **Cost:** 8 bytes per probe and 12 per chunk.
