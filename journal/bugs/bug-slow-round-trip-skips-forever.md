# After one missed segment, a phone with a slow round trip skipped all later ones

- **Found by:** The independent test of the radio's fixes. It was a regression from the [fix of paced replays](bug-k23-paced-replay.md).
- **Symptom:** With 600 ms of tower delay each way and 200 ms segments, up to 9 of 10 phones never played again.
- **Cause:** A phone stopped playing a segment by the upper bound of its clock, but skipped it only 500 ms later, by its estimate. By then the next segment was past that bound too.
- **Fix:** A signed deadline follows the upper bound if the estimate is over nine tenths of a segment later, unless the bounds are as wide as the playout delay. Such a phone can play nothing, and awaits a faster round trip as before.
- **Failed attempt:** Following the bound always cost phones without a tower link 2 % of their 2 s segments (`ScenarioTargetTest`, `shadowed-members`).
- **Test:** `TimelinePlayoutTest.shouldPlayAgainAfterALostSegmentDespiteASlowRoundTrip`, whose case with a manifest failed before.
