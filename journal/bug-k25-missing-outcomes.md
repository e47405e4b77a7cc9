# Missing and late outcomes without the time or the schedule

**Found by** the [simulations of playout](timeline-playout.md). This bug is open. Both cases were reproduced in virtual time, and neither plays wrong video.

| Case | Cause | Why it remains | Test, expected to fail |
|---|---|---|---|
| After a reboot, segments get no outcome until the phone learns the time. | The boot clock restarts, so the checkpoint is void. | A wall clock that is ahead would skip future video. | `RestartPlayoutTest.shouldSkipEveryWatchedSegmentAfterReboot` |
| A phone that hears nothing skips late after the schedule moved earlier. | No record reaches it. | The origin would have to keep each stream's slowest rate of numbers for good. | `FormatChangeTest.shouldSkipShorterSegmentsByTheirDeadlinesWithoutAnyRecord` |

A third reported case, a backlog that was published just before the phone learned the time, passes with a tower link (`RestartPlayoutTest`). It was not tried without one.
