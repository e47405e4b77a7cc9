# A paused edge withheld live video

**Found by** the independent test of relaying. After a pause during a change to longer segments, an edge sent its heads nothing.

**Cause.** It took the new segments for a backlog that phones had skipped by the old schedule.

**Fix.** The new numbers now [start above that schedule](bug-phone-skips-future-segments.md).

**Test.** `StreamFormatTest.shouldSendASpoolOfAnotherFormatAndThenChangeTheFormat`.

**Cost.** Not measured.
