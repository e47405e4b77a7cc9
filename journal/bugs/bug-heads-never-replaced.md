# Random venues reported heads that were never replaced

**Found by** `campaign --seeds 3100000-3100059` at a869f147. Each loss was traced on that build, through the edge's terms and the emulator's trials.

| Seed | What happened | State |
|---|---|---|
| 3100014 | The edge dismissed a stand-in 170 ms after its start, and appointed it for a lost head 560 ms later. The emulator's trial of the first term absorbed the second start. The block had its four heads after 0.8 s. | Fixed in the emulator: a new appointment of a phone that has resigned ends its earlier trial, as it already ended a started term. The new term must pass its own. The seed still fails: another head is replaced after 1.5 s, and a healthy phone skips. |
| 3100032, 3100056 | The receivers of all senders were cut for 380 and 170 ms. 6 and 32 ms after the cut began, the edge dismissed one of them by plan. The others resumed, and the block never lacked a head, but nothing started for the dismissed one. | Open |
| 3100057 | Both phones of a block walked apart. The emulator counted the head as out of range, while the edge still got its peer's sightings of it. | Open |
| 3100031 | 447 phones request 106 segments of 4 Mbit/s each. The radio needs 11 frames per symbol, and the busiest sector already carries 60 to 84 Mbit/s. At the run's `ideal_mbps` of 1.2, 30 s carry 36 of each phone's 85 Mbit; three such sectors add under 20. | Beyond the measured rates; no attempt |

**Failed attempt.** A dismissed sender counted as lost if a gap in its receptions covered its dismissal, and exceeded both a cycle and the block's recent gaps. The test's outage of 200 ms still started no stand-in.
A lower threshold would start one after most handovers on an idle or bursty channel, and each of those ends with another dismissal.

**Test.** `FailoverMeasurementTest.headReappointedWithinASecondOfItsEarlierStart_countsAsReplacement`. `LostStandInTest.shouldReplaceStandInWhoseReceiverFailsBrieflyAsItIsDismissed` is expected to fail.
