# Tests that became weaker after da272c7e

## Problem

A second reader listed tests whose limits had been widened, and six fixes without a test. Each case was tried against a planted error, or with its fix reverted.

## Widened limits

| Test | Change | Finding | Now |
|---|---|---|---|
| `GenerationPackingTest` | The comparison of every field went when packing became lossy (88a0b6d3). | A new field would have been dropped silently. | Every field is compared again, except a list of those that describe the last seconds on the air. A planted field fails it, and so does a segment that takes `verified` from its last generation. |
| `RateControlTest`, two tower limits | The limit used the planner's own supply ratio. | The old limit, a copy for each needed frame, is wrong since heads recode. | `TowerRenditionTest` has limits from the downlinks and the loss alone, and `TowerLimitTest` counts the bytes that phones receive. A planner that assumes twice the tower fails 8 of 8 and 1 of 3 cases. |
| `OriginFaultTest` | 10 to 15 ms became 15 to 20, and 900 ms became 1,300. | Right: a deadline [needs a third sync](one-deadline-per-segment.md). Both windows kept their width. | `PublicationLatencyTest` requires exactly three syncs and two or six hops, for syncs of 5 to 300 ms. |
| `TimelineTest` | 4 syncs became 6. | Right: each of three syncs can wait for a running one. Runs reach 1,804 and 5,404 ms, of 1,810 and 5,410. | Unchanged |
| `StreamPriorityTest` | 5 syncs became 7. | The same two syncs. Runs reach 1,403 ms of 1,410 with syncs of 200 ms. | Unchanged |
| `OriginFuzzTest` | Any message could stop a replica for a contradicting log. | The one such input is a corrupted append request. Stopping protects the only copy of acknowledged data. | Only an append request may do so. Repeating every request of a run with a failover must stop no replica. |
| The playout checker | No outcome is due while no phone has a tower link or has given an outcome. | Right: no frame can exist, so each phone is cut from both links, which da272c7e excused too. | Two more tests: outcomes that were due before the cut stay due, and one link in another cluster ends the excuse. |
| `MatchDayTest` | It sorts top-ups by their time of sending (999b5aa1). | Right, and as sensitive. Four seeds count 2 to 3 members, against the limit of 4; 14 to 16 without the sample filter, and 7 to 8 with four times its slots. | Unchanged |

## Fixes without a test

| Fix | Test | Cases that fail without the fix |
|---|---|---|
| 2c5934af, a stalled push | `StalledPushTest` | 2 of 2 |
| b6096a95, feedback in the slow start | `SlowStartFeedbackTest` | 2 of 2 |
| fae3e278, displaced standbys | `HealthyHeadTest` | 2 of 2 |
| e9d225c5, a verdict from before an outage | `HealthyHeadTest` | 5 of 6 |
| 9d918103, a replacement's records | `ReplacementRecordsTest` | 1 of 1 |
| ff0691fd, the timeout of a first answer | `ResponseTimerTest`, once the rule had a class without a clock | Not reverted here; it asserts 15, 30 and 60 s |

The two invariants of `HealthyHeadTest` do not hold everywhere, as the search for its cases showed at 9013a67c:

- A returning edge starts a needless stand-in for a head whose link is 100 ms slower each way than the others', in 7 of 20 runs.
- If four of five heads leave together, the one that stayed is replaced too, in 6 of 6 runs. No head that left keeps its position.

## Real-time tests on a busy host

Reading the tests of the clients, servers and pages for sleeps, short timeouts and fixed ports found no race. They then ran once, three classes at a time on two cores, and partly beside a build. Three failed.
The run ended before the dashboard's page tests in `cli` and the `benchmarks` module had finished.

| Test | Result | Change |
|---|---|---|
| `OriginServerTest.shouldHideAFansUploadUntilItIsApproved` | Transcoding runs at a low priority, and the approval was answered 202 after 20 s. | It repeats the approval, as `FanUploadTest` does. |
| `OriginServerTest.shouldLimitTheRateOfEachTicket…` | It passed after 89 s, but required that no quota refills, which takes 120 s for files and 10 s for requests. | Each upload beyond the burst must follow a whole refill interval. |
| `UploadHeapTest` | It passed after 283 of 300 s. | Its timeout exceeds that of its request. |
| `LivePageTest.hlsJsPlaysPartsThroughRenditionSwitchesAndLosses` | hls.js loaded nothing in 30 s. Not reproduced in 31 starts with pauses of the page or late attachment, nor in six plain runs. A first segment that is 14 s late has that effect, but the run had no such pause. | The failure now lists the player's errors. |
| `DemoTest.startsNextMatchAtSameUrlsAndDeletesPreviousOne` | The demo exited because no replica answered in time, with over ten runnable threads per core. | None |
