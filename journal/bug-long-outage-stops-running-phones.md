# A long outage stopped running phones

**Found by** the independent reproduction of leads. After 12 minutes without any server, a phone gave no outcome for 122 s.

**Cause.** Match time resumed 10 minutes after the last entry, behind what phones had skipped.

**Fix.** Entries record the wall-clock offset. Without a witness, the leader resumes by the latest wall clock among the replicas that answer, up to 12 hours beyond the 10 minutes. If all those clocks precede the last entry, they were reset, and it jumps the whole 12 hours.

**Open.** Clocks that stood still during the outage look like a short outage, and the silence remains, for as long as their error. Always jumping 12 hours, or leaving that many numbers unused, would end it. Neither was built: both change every restart of all servers, for which the manual promises 10 minutes.

**Test.** `MatchTimeTest.shouldResumeAtTrueTimeAfterAnOutageBeyondTheHorizon` and `shouldResumeAtTrueTimeAfterALongOutageResetsAllWallClocks`. `shouldResumeAtTrueTimeAfterALongOutageStopsAllWallClocks` is expected to fail.

**Cost.** 8 bytes per log entry. A wall clock that is ahead leaves more numbers unused.
