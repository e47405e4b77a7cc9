# Five faults in the recovery of a feed

**Found by** the independent review of the [replicated recordings](bug-lost-feed-replica-loses-video.md), with real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A host with an emptied disk lost 2 s, and `DELETE` got 200. | It took the first peer's answer, which had no copy. | Its first four attempts, outside any outage, need all reachable peers. | `FeedDurabilityTest.shouldTakeTheOnlyCopyAfterTheHostHasLostItsOwn` |
| Video from an operator's stop was published. | Its age was the difference of two hosts' clocks. | A recording's id holds match time. | `FeedDurabilityTest.shouldWithholdStoppedVideoOfALostHostWhoseClockWasAhead` |
| After a stop or an outage of 90 s, the flush timeout cancelled the new recording. | The backlog ran in real time, and its wait counted against the sender. | It runs at full speed up to the present, and neither it nor a wait for the origin counts. | `FeedDurabilityTest.shouldNotCountTheRecoveryOfABacklogTowardsTheFlushTimeout` |
| Video repeated after a gap in the timestamps. | The first unsaved segment's timestamp was extrapolated across the gap. | `StartFilter` places the skipped pictures as the transcoder did. | `StartFilterTest` |
| A killed ffmpeg ended the feed without its stored pieces. | Only a new host recovered them. | A failed transcoder gets one successor before the feed ends. | `FeedDurabilityTest.shouldSaveAcceptedVideoOfTwoKilledDecoders` |

**Cost:** A reachable peer with a failing disk delays a recovery by up to 42 s. Video that is recovered during an operator's stop is withheld, even if it was filmed before.
