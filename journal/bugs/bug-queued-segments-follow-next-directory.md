# A slow listener got the previous match's segments after the next directory

**Found by** the independent test of the phones' fixes. A listener that blocked across `match new` could take ten segments for those of the new match.

**Cause.** State changes overtook queued answers.

**Fix.** Answers that are queued when a match or stream is replaced precede that directory.

**Test.** `ListenerQueueTest.requestedSegmentsOfAMatchPrecedeTheNextMatchsDirectory`, which failed before.

**Cost.** Such a directory waits for those answers.
