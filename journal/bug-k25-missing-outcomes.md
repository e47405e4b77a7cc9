# Missing and late outcomes without the time or the schedule

**Found by** the [simulations of playout](timeline-playout.md). No case plays wrong video.

**After a reboot** (fixed), segments got no outcome until the phone learned the time, because the boot clock had restarted. The checkpoint now also holds the wall
clock, and uses it if the boot clock went back or shows less uptime than the absence, for an absence of up to 60 s. Test: `RestartPlayoutTest.shouldSkipEveryWatchedSegmentAfterReboot`.
Cost: a wall clock that steps during the reboot shifts the skips by as much until an edge answers, which can cost up to 60 s of live video.

**After sleep** (fixed), `gareplay phone` skipped late by the time slept. On Linux it now follows `/proc/uptime`. Test: `SuspendSwitchTest.detectedSleepAdvancesTheClock`.

**After the schedule moves earlier** (open), a phone that hears nothing skips late. No phone can avoid that. Let its last record show number n at time t, with 2 s segments.
If the camera changes to 200 ms, n + 20 is due at t + 6 s. If it does not, n + 20 is captured at t + 40 s, and skipping it at t + 6 s costs a phone that reconnects
34 s of video. Both runs look the same to the phone. The origin could only refuse shorter segments, hold them ever longer, or stop numbering segments consecutively.
Only the last keeps all video: one number per 200 ms in every format. It would break the apps, cuts and clip entries that count on consecutive numbers.
Test, expected to fail: `FormatChangeTest.shouldSkipShorterSegmentsByTheirDeadlinesWithoutAnyRecord`.

**After 12 hours** without a record (open), a phone stops skipping until it hears one. Without a limit, it cannot play after [every outage](bug-long-outage-stops-running-phones.md).
The phone cannot tell its own isolation from an outage of the servers, and servers whose clocks stopped cannot tell its length. They leave some finite count of numbers unused, so a phone that
skips for ever passes that count in a longer outage, and loses the video after it. With the limit removed, `FormatChangeTest.shouldPlayAgainAfterAnOutageThatServersUnderestimate` fails for its
outages of 800 minutes. The limit stays, because late skips cost no video. Test, expected to fail: `FormatChangeTest.shouldSkipOnScheduleAfterTwelveHoursWithoutAnyRecord`.

**A phone that can only listen** from its start (fixed; campaign seed 811523) could not ask for the directory, and so verified nothing. Edges now have it and one rotation broadcast every 2 s, which
removed that seed's 15 violations. Test: `TimelinePlayoutTest.shouldSkipOnAPhoneThatCanOnlyListenSinceItsStart`. Its airtime in a full bowl was not measured.
After n rotations, such a phone waits up to 4n s.

A backlog that was published just before the phone learned the time passes with a tower link (`RestartPlayoutTest`). It was not tried without one.
