# A long outage stopped running phones

**Found by** the independent reproduction of leads. After 12 minutes without any server, a phone gave no outcome for 122 s.

**Cause.** Match time resumed 10 minutes after the last entry, behind what phones had skipped.

**Fix.** Entries record the wall-clock offset. Without a witness, the leader resumes by the latest wall clock among the replicas that answer, up to 12 hours beyond the 10 minutes. If all those clocks precede the last entry, they were reset, and it jumps the whole 12 hours.

Clocks that stood still look like a short outage. So after every gap of 10 minutes in the log, each stream also leaves 12 hours of numbers unused, which is as far as a silent phone skips.
Match time can then be behind a phone's clock. The first version failed on that: the phone applied the new schedule to its old clock, and skipped ahead again.
It now ignores a jump of the numbers in a record that looks old, and asks for the time.

**Rejected unbuilt.** Always jumping 12 hours of match time: a running phone would get up to 216,000 skips at once. Phones as witnesses: one that is offline at the restart is never heard.

**Test.** `MatchTimeTest.shouldResumeAtTrueTimeAfterAnOutageBeyondTheHorizon`, `shouldResumeAtTrueTimeAfterALongOutageResetsAllWallClocks` and `shouldNotUseNumbersThatPhonesSkippedWhileAllWallClocksStopped`;
`FormatChangeTest.shouldPlayAgainAfterAnOutageThatServersUnderestimate`. The last two failed before. They replace a test that demanded the true time, which no server can know.

On real processes, with the servers' wall clocks set back by 715 s of a 720 s outage, the running phone gave no outcome at b1aa4f08, and now played 61 of 61 segments.

**Cost.** 8 bytes per log entry. The log does not say whether a witness survived, so every such outage leaves the gap, even within a group of pictures. An app that requests the whole gap needs 180 requests.
A segment that was captured in the second before the origin resumed can still get a number that a phone has skipped.
