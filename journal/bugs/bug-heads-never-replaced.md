# Random venues reported heads that were never replaced

**Found by** `campaign --seeds 3100000-3100059` at a869f147. Each loss was traced on that build, through the edge's terms and the emulator's trials.

| Seed | What happened | State |
|---|---|---|
| 3100014 | The edge dismissed a stand-in 170 ms after its start, and appointed it for a lost head 560 ms later. The emulator's trial of the first term absorbed the second start. The block had its four heads after 0.8 s. | Fixed in the emulator: a new appointment of a phone that has resigned ends its earlier trial, as it already ended a started term. The new term must pass its own. |
| 3100032, 3100056 | The receivers of all senders were cut for 380 and 170 ms. 6 and 32 ms after the cut began, the edge dismissed one of them by plan. The others resumed, and the block never lacked a head, but nothing started for the dismissed one. | Open |
| 3100057 | Both phones of a block walked apart. The emulator counted the head as out of range, while the edge still got its peer's sightings of it. | Open |

**Test.** `FailoverMeasurementTest.headReappointedWithinASecondOfItsEarlierStart_countsAsReplacement`.
