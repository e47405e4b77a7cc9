# The checks passed broken promises

**Found by** a review of the checks against the brief, and the independent test of the emulator: three heads walked away, phones skipped, and all promises "held".

| Cause | Fix |
|---|---|
| Only requests that were pending at the end were judged | A request that is served late is late |
| A crash forgot requests, and each `online` restarted the 30 s | A request has one clock, which runs while its phone is connected |
| A phone without links was unscored | It owes its skips once it has given an outcome. It stays out of the figures. |
| Above 1,000 phones no hash was required | One phone per cluster must have them all |
| A collapse, and skips after a head's loss, were not in the verdict | `findings` names them beside it |
| A run that skipped everything passed | It breaks playout unless it had a fault, or skipped only before publication |
| A head out of range was not lost | It is, below a tenth of its cluster |
| Any video frame could end a failover | Only one that a phone of the cluster can use |
| In promise-check, any tower or edge event disabled `premature-skip` | Only for the affected phones, during the fault and one playout delay |
| promise-check accepted a skip after a head's loss, and a 404 for a saved segment | `head-loss-skip`, `false-404` |

**Failed attempt.** Without the exception for skips before publication, an origin that lagged by 16 s turned a phone's correct skip into a violation.

**Left as it was.** A collapse and skips after a head's loss do not change the exit code, because none of the four promises forbids them. The deadline keeps its
tolerance of 100 ms for phones' clock errors.

**Test.** `HistoryCheckerTest`, `UsefulReplacementTest` and `RunRecorderTest` have a case for the rules of `check` and the clock; 15 of those failed before.
promise-check has a mutation for each new rule.

**Old and new checks on 1b9a51d0's relaying.** These are all 33 campaign seeds from 830,001 to 830,120 with at most 200 phones, at 1b9a51d0 and a37ea9d7.
The second commit also has larger records, so a seed's scenario is the same, but its random draws on the channel differ.

| Checks | Hold | Recover | Late failovers | False takeovers |
|---|---|---|---|---|
| Old | 33 | 33 | 0 of 151 | 120 |
| New | 32 | 33 | 15 of 151, all in seed 830051 | 140 |

Of the emulator's 654 tests, two changed their verdict. In `scenarios/rejoin.json`, five wiped phones got their last segment after a little over 30 s. The `unicast` baseline
plays nothing, and now says so. The 20 simulations of promise-check's slice passed.

**Cost.** None in the product.
