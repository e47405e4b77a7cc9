# Missing and late outcomes without the time or the schedule

**Found by** the [simulations of playout](../timeline-playout.md). No case plays wrong video.

**After a reboot** (fixed), segments got no outcome until the phone learned the time, because the boot clock had restarted. The checkpoint now also holds the wall
clock, and uses it if the boot clock went back or shows less uptime than the absence, for an absence of up to 60 s. Test: `RestartPlayoutTest.shouldSkipEveryWatchedSegmentAfterReboot`.
Cost: a wall clock that steps during the reboot shifts the skips by as much until an edge answers, which can cost up to 60 s of live video.

**After sleep** (fixed), `gareplay phone` skipped late by the time slept. On Linux it now follows `/proc/uptime`. Test: `SuspendSwitchTest.detectedSleepAdvancesTheClock`.

**The two open cases** concern a phone that hears nothing, and cost it no video. Its outcomes depend only on its last record, so it acts alike in all runs that share that record.
Assume that (1) a number has one outcome, in order, (2) the segments of a running camera have consecutive numbers, and (3) a skip costs no video that is captured after the phone reconnects.

**After the schedule moves earlier** (open), it skips late. Let its last record show number n at time t, with 2 s segments and a 2 s playout delay.
In run A the camera changes to 200 ms, so n + 20 is due at t + 6 s. In run B it does not, the phone reconnects at t + 6 s, and n + 20 is captured until t + 40 s.
A skip that is on time in A breaks (3) in B, by 34 s of video. If the origin leaves a gap at the change, A's numbers are only higher. Holding A's segments until B's deadlines delays them by 9 s more each second.
That leaves refusing shorter segments, which earlier releases accept, or giving up (2), on which apps, cuts and clip entries count.
Test, expected to fail: `FormatChangeTest.shouldSkipShorterSegmentsByTheirDeadlinesWithoutAnyRecord`.

**After 12 hours** (open), it stops skipping. In run A nothing changes, so a phone that is always on time skips one number per segment duration for ever. Either of two other runs then breaks (3):

- The camera changes from 200 ms to 2 s, and the origin leaves R numbers unused. By (2) it cannot add to them later. The phone gains 4.5 numbers per second, and passes the stream after R / 4.5 s, whatever R is.
- In any format, all servers are off while their wall clocks stand still. They cannot measure the outage, so they leave some fixed R unused, and the phone passes R in a longer outage.

So every design has such a limit, and only its length is a choice. A slower pace after it fails in the second run too. A phone's own count cannot raise R: one false report would use up the stream's 29-bit numbers.
Repeating the numbers that were skipped too early breaks (1), and turns a late skip into a wrong answer. With the limit removed, `FormatChangeTest.shouldPlayAgainAfterAnOutageThatServersUnderestimate`
fails for its outages of 800 minutes. The outcomes are late, not lost: the first timeline that the phone hears releases them (`shouldSkipWhatWasSavedAfterTwelveHoursWithoutAnyRecordOnceItHearsOne`).
Test, expected to fail: `FormatChangeTest.shouldSkipOnScheduleAfterTwelveHoursWithoutAnyRecord`.

**A phone that can only listen** from its start (fixed; campaign seed 811523) could not ask for the directory, and so verified nothing. Edges now have it and one rotation broadcast every 2 s, which
removed that seed's 15 violations. Test: `TimelinePlayoutTest.shouldSkipOnAPhoneThatCanOnlyListenSinceItsStart`. Its airtime in a full bowl was not measured.
After n rotations, such a phone waits up to 4n s.

**A backlog that was published just before the phone learned the time** (fixed) looked expired by the schedule. Without a tower link its manifests came too late, and 12 of 20 watched segments got no outcome.
The timeline now names the first segment of a backlog that is still before its deadline, and the phone reports every number from there on. That takes 4 bytes for one playout delay.
Test: `RestartPlayoutTest.shouldGiveOutcomesForBacklogThatWasPublishedJustBeforeItLearnedTheTime`, which failed before. A segment that is published less than half a playout delay late is not named,
so a phone's first outcome can be that much later than its first knowledge of the time.
