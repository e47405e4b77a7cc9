# A paced replay played old segments late

**Found by** the review of the phone's clock. A neighbour that delayed the time proof, the timelines and the video by 4 s made a phone play after the deadlines.

**Cause.** Timelines that advance in real time confirmed the clock, even though the round trip had left seconds open.

**Fix.** After a round trip of over 1 s, a segment plays only if its deadline has not passed by the upper bound of that round trip. Live video needs a key, and so a round trip. The check [now applies to every round trip](bug-delayed-records-play-late.md).

**Test.** `TimeRelayTest.shouldNotPlayPacedReplayAfterItsDeadline`.

**Cost.** Such a phone has less of the playout delay until it measures a faster round trip; not measured.
