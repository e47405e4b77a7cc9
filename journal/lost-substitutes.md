# Lost substitutes, and the remaining failover misses

## Problem

90 of 994 campaign seeds missed a failover at `4cf426a`, and none had been traced. Most of the first ones traced hit a *substitute*: a deputy
or a former holder, which transmits without a lease. The promise covers it, but standbys watch only leases.

## First changes (`3308325a`)

Their gains were not recorded one by one.

| Cause | Change |
|---|---|
| Nobody watched a substitute | `SubstituteMonitor` follows each term, also past its dismissal, and the edge appoints a deputy for a lost one. |
| A deputy beside a serving holder renewed the lease, and hid the holder's loss | Only a deputy that replaces its holder renews. |
| A head that started or returned got too few stripes for a share | It recodes beside them for 1.5 s. |
| One burst of downloads or manifests filled a starved tower for seconds, ahead of the appointments | `TowerMeter` bounds the capacity by the sent bitrate at the first queue. |

`678db306` stops the clock while no video can pass the origin, as its rule already said.

`congested-edge-crash.json` then had 18 failovers of at most 456 ms, against 6.8 s. That is one run, with sampled payloads and the first two changes
of the next table, before `c4b9eeda`. With all changes, one run took at most 435 ms.

## Method

A seed of 224 phones took 75 core-seconds, and sampled or counted payloads saved under a tenth. So the seeds from 80,001 that have a fault of a phone were
*reduced*: at most 22 phones per block and about 44 in all, ending 7 s after the last such fault or at 29 s. One then takes 5 core-seconds. 19 of 328 missed, among 3,611 losses.
**These counts do not predict the campaign's.** A full seed has many more losses: 4 of the 14 that ran at full size missed, one by a cause that no reduced seed showed.

## Further changes

| Seed | Cause | Change |
|---|---|---|
| | A stall or a missed turn made every member a standby, every 2 s in some clusters | Beside five working standbys, two recruitments per minute |
| | A head that started in a handover recoded expired video | Only the replacement of a lost head does. |
| 80006, 80476 | The standbys missed up to seven reports of a head without a receiver. The edge's warning left at 720 ms, and took a round trip. | It leaves one round trip before the lease expires, but not before 480 ms. |
| 80421, 80478 | A deputy restarted within 330 ms and confirmed its dismissal, so it seemed to have left in good health. | A status without the content key shows a new process. |
| 80384 | The standby that the edge appointed had just taken a lease over by itself: one start for two losses. | A claim that arrives sooner than a round trip leaves the term lost. |
| 80130 | The appointment of a deputy took 300 ms on a link of 100 to 300 ms. | The timeout subtracts the link's jitter. No test isolates this. |
| 80048 | Holder and deputy regained their transmitters together. The deputy was heard first, and the healthy holder expelled. | The edge waits one frame gap. |
| 80049 | One head's downlink queued 3.8 s of stripes, and its dismissal behind them. | A head that lags behind most of its peers gets no symbols. |
| 80006, 80431 | The replacement named a long-gone predecessor that was healthy again, and so ended no loss. | The name follows the evidence about the holder. The edge names nobody after 2 s; no test isolates that. |
| 80283, full size | Of 135 recruited members, up to ten missed every announcement and took over too. Half of the phones then crashed. | A recruited member waits while it hears as many deputies as leases are overdue. |

| Reduced seeds that ran on both builds | Losses | Seeds that miss | False takeovers | `motion_share` | `played_mbps` |
|---|---|---|---|---|---|
| 230, with the first two rows | 1,694 | 15 | 842 | 0.839 | 2.22 |
| The same, with `c4b9eeda` and all but the last two rows | 1,810 | 14 | 992 | 0.872 | 2.04 |

Seven of the 15 passed, and six others failed, by other causes. `c4b9eeda` changes every history and the rate control, so **no gain in the rate of misses is shown**;
each fix rests on its trace and its test. The first two rows have no test, and were not measured alone. I had expected a few frequent kinds, and found about one per seed.

**Withdrawn:** keeping an appointed deputy until video flows (80349: it was dismissed during a camera's pause, before it could start). The heads' paid debts
were a poor sign of video, so the deputy stayed for its whole limit, and `HeadSelectionTest` failed.

## What remained after the first round

**A quiet scene** (80049, 80140, 80357, 80393, 80408) is the most frequent kind. A block's only phone loses its transmitter, and regains it in or just after a quiet scene.
A share is at least 1/16 of what the lost head sent, at every moment of a second; a quiet scene has 1/20 of the bitrate. With no peer in its block, neither the phone nor
its edge learns of the fault or its end. A design could pass only if every lone head always padded a quiet scene with frames that nobody needs, or if
other blocks reported on it, where any are in range. Neither the padding nor a softer clock was adopted.

| Kind | Seeds | Could a design meet it? |
|---|---|---|
| A lone head regains its receiver while the origin's fsync takes 754 ms; it has nothing to relay for 1.2 s | 80004 | Only by repeating old video in every gap |
| The returning head is a forger, and sends too little | 80158 | Yes, by replacing a head that withholds a part |
| The only standby's link is stalled, so it ignores the head's impairment | 80312 | Yes, if reports told a lost receiver from a lost tower link |
| Every candidate returns without recent video, and stripes begin late or slowly | 80089, 80412 | Probably, by resending the live window |
| A lone phone returns, and its appointment is delayed by its link or by a change of edge | 80017, 80347 | Probably |
| A pause of 180 ms in a quiet scene starts no recoding | 80353 | Yes |
| One clock collects a detection, and later an enrolment | 80284, 80530 | In part |
| More losses than leases, or a lease is dropped during a vacancy | 80349, 80976 | Yes, with a head that the cluster does not need |
| Of two phones, one has no radio. Neither hears the other, and the edge chooses the wrong one. | 80864 | Yes, by letting both transmit |

## Second round

Two sets were drawn from seeds 80,001 to 81,000, both cut a few seconds after the last fault of a phone:

- *Small*: all 668 seeds with a crash, cut or pause of heads or of any phones, with at most 22 phones per block and about 44 in all. Blocks that an event names are kept.
- *Sparse*: the 67 seeds with such a fault in all of 25 or more blocks, and at most 420 phones once each block is limited to 7.

| Set | Build | Losses | Seeds that miss | Late failovers | False takeovers | `motion_share` | `played_mbps` | Air bytes per source byte | Worst battery per hour |
|---|---|---|---|---|---|---|---|---|---|
| Small | `1f136812` | 4,690 | 18 | 31 | 3,038 | 0.773 | 1.876 | 8.98 | 0.0302 |
| | Changed | 4,725 | 11 | 14 | 3,045 | 0.770 | 1.875 | 9.12 | 0.0304 |
| | Final | 4,715 | 14 | 18 | 3,055 | 0.770 | 1.882 | 9.12 | 0.0304 |
| Sparse | `1f136812` | 3,989 | 6 | 9 | 2,101 | 0.755 | 1.286 | 48.8 | 0.0356 |
| | Changed | 4,279 | 8 | 13 | 2,081 | 0.756 | 1.264 | 49.5 | 0.0355 |

The changes were made for the misses of the small set, so its gain is optimistic, and **the sparse set shows none**. The differences in `motion_share` and `played_mbps` of the small set are within
about one standard error. "Changed" is `1f136812` with the table below and the withdrawn change, and with a floor that did not yet follow the stream's gaps.
"Final" has all changes on `2087f21b`. It misses on 80004 and 80384 again, and on 80108, 80477, 80530 and 80696; these were not traced. **The count of seeds that miss is not clearly lower.**
Only the floor was measured alone. Each other row rests on its trace, and on a test that fails without it.

| Seed | Cause | Change |
|---|---|---|
| 80120, 80476 | A stalled standby ignored a head without a receiver. | It heeds a report that asks for an answer, which only a lost receiver causes. |
| 80312, 80488 | A head was appointed without a receiver, and its predecessor's evidence hid that. | Evidence from before the appointment does not count. |
| 80384 | A deputy's receiver failed just before its appointment. | That term is lost too. Standbys with a silent radio rank last; no test isolates that. |
| 80474 | A head without a receiver left its block, and a vacant lease was not reported as impaired. | It is. |
| 80089 | A restarted head had dropped the stripes of its downtime. | The edge resends the last 1.5 s. |
| 80004, 80353 | A head returned in a gap of the stream, or after a short pause. | Both start the recoding, also of expired video, at a third of the peak rate or more. |
| 80784 | A lone head returned in a quiet scene. | The floor, below. |
| 80241 | A deputy got the lease before it had received its dismissal, and so added no sender. | Its former position counts as lost. |
| 80291 | The edge named an appointee that had never started as the predecessor. | It names the last holder that did. |
| 80412 | The only audible head was dropped as surplus. | None is dropped beside one that has fallen mute. |
| 80489 | A handover took the standby that was replacing a head without a receiver. | Rotation waits up to 2 s. |
| `cluster-rejoin` | A lost deputy was forgotten when all sessions timed out. | Its `DutyRecord` keeps the loss. That needs the same phone to return within 60 s. |

### The floor

A head of a cluster with fewer standbys than leases repeats live video in its idle turns, up to an eighth of the peak rate of its stripes. Reports from
neighbouring blocks were not built: many lone heads have none in range. In 12 runs of one block of 1 phone, or three of 1, 1 and 2, all heads lost their transmitters for 6 to 7 s,
and regained them in a quiet scene:

| | Late failovers of 30 | Air bytes per source byte | Worst battery per hour |
|---|---|---|---|
| `1f136812` | 2 | 2.33 | 0.0395 |
| Changed, without the floor | 2 | 2.36 | 0.0396 |
| Changed | 0 | 2.45 | 0.0407 |

`motion_share` and `played_mbps` did not change: the repeated frames serve the promise, not the picture. Twelve such blocks missed nothing even without the floor.

Two versions were wrong. The first counted a head's own recoding into its peak, and cost 3 % more air bytes on 91 seeds. The second, which the tables measure, filled the ordinary gaps of
a stream that delivers each segment at once; walkers then heard two blocks, looked strong and got leases, and `WalkingTest` failed. The floor now passes the longest recent gap.

**Withdrawn:** appointing a deputy as soon as another is silent and unheard. The crashed one was usually dismissed before that, and a test still took 779 ms.

### What remains

| Kind | Seeds | Note |
|---|---|---|
| No phone of a block hears another, and the edge keeps or chooses the one without a radio | 80200, 80864, 80948 | Nothing observable changes. Two leases would split the stripes between phones that cannot exchange them. |
| A fault of under a second hits a former holder, which then steps down | 80944, 80984 | It looks like a scan or a burst of loss. |
| A lone phone returns and changes its edge over a slow link | 80347, 80809 | In 80809 the appointment took 5 s, probably behind its recovery in the downlink. |
| One clock collects a detection, and later an appointment | 80140, 80452 | |
| A successor is lost just after its start, beside a deputy that had named its predecessor | 80614 | The cluster has its sender. |
| A turn holds one frame, in a cycle of 550 ms | 80048 | The trial starts at the second frame. |
| Others, one seed each | 80010, 80152, 80312, 80412, 80489, 80752, 80824, 80976 | Several faults within seconds, or not traced to the end |
