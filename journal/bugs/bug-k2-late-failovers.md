# Failover exceeds 1 s under random faults (open)

- **Found by:** The fault campaign, and the independent test of the emulator.
- **Fix:** The fixes of [K1](bug-k1-congested-edge-change.md) and [K7](bug-k7-skips-during-failover.md), of [clusters without a working head](bug-cluster-without-first-head.md) and of [surplus deputies](bug-colliding-deputies.md).
- **Method:** Campaign seeds with at most 60 phones and a fault of a phone, cut a few seconds after the last such fault, with sampled payloads. The causes were traced on 324 seeds from 810,001.
  The table has 238 other seeds from 815,001. Their first traces led to one change, the copy for each deputy. Both rows use the clock for [quiet scenes](bug-quiet-scene-failover.md).
- **Open:** The gain is within the noise: every change to the protocol redraws which seeds miss, and four builds in between had 14, 10, 13 and 10 such seeds. The later row also includes the fixes to recovery.
- **Test:** Expected to fail: `LostSubstituteTest.shouldReplaceBothHeadAndDeputyOverSlowLink` and `RelayFaultTest.headsThatPauseDuringAChangeOfEdge_areReplacedWithinOneSecond`.

| Build | Losses | Late failovers | Seeds with one | False takeovers | `motion_share` | `played_mbps` |
|---|---|---|---|---|---|---|
| Before | 866 | 30 | 15 | 591 | 0.876 | 2.16 |
| After | 869 | 19 | 11 | 428 | 0.872 | 2.18 |

| Remaining kind | Seeds | Note |
|---|---|---|
| A surplus deputy is lost | 810078, 812033, 812567 | The lease is served. Only the edge replaces a deputy, a round trip after its timeout. |
| A block of one to four phones returns from a fault | 811310, 811753, 816427 | The clock sums the waits of several faults, or the block relays only key layers. |
| The tower is starved | 810603, 817841 | The replacement is appointed in time, and gets too few stripes. |
| Heads fail just after their edge | 810025, 815171 | The deputies have no new video until the next edge has enrolled them. |
| An overcrowded channel (K3) | The test above, with 288 phones | A head has one frame in a cycle of about 500 ms. The replacement transmits in time, but neighbours have often delivered the segment by its turn, and it needs two useful frames. No phone skipped. The plan of 100,000 seats was not repeated, so this cause is only likely there. |

Seed 90428, the seeds from 700,002 and the two late failovers of `match-day.json` ([cost](../relaying-costs.md)) were not traced.

**Failed attempts.** Giving an idle head symbols after 360 ms instead of 1 s did not help seed 810199. Shortening a deputy's timeout by the round trip failed `LostSubstituteTest.shouldReplaceBothHeadAndDeputy`.

**Three faults of the harness gave false violations.** A deputy that was dismissed during its trial passed for a head until the next poll (811785). A crashed edge's appointment was never forgotten, so a head that
the restarted edge had removed still counted as lost. The third is the quiet scene. `FailoverMeasurementTest` has each, and an independent review accepted them.

## The brief's venue

Three of five heads of 100 phones fail within 2 s, with segments of 2 s and of 200 ms and 20 seeds each. In 8 of each 20 seeds, a fault other than a walk also hits a replacement. Cuts alternate among the links.

| Fault | Build | Runs | With a skip on a healthy phone | Slowest failover |
|---|---|---|---|---|
| Crash | c0a4235f | 40 | 0 | 314 ms |
| Drained battery | c0a4235f | 40 | 0 | Handed over in time |
| Walk at 3 m/s | c0a4235f | 40 | 0 | Handed over in time |
| Cut | c0a4235f | 40 | **1** | 850 ms |
| Cut | With the fix for [collisions](bug-colliding-deputies.md) | 40 | 0 | 850 ms |

## The early handover of lost radios

A deputy for a mute or deaf head began after 820 ms, and got stripes a round trip later. The edge now hands such a head over after about 400 ms, and an appointee gets its slot at once.
`ReplacementSupplyTest.shouldStripeToSuccessorOfLostRadioBeforeAnyTakeover` failed before. A fixed timeout with a dismissal raised the false takeovers to 777, so the timeout follows the block's bursts of loss.
The table has the 238 seeds above, whose traces guided the changes. The gain is within the noise: builds in between had 10 to 15 seeds with a late failover.

| Build | Losses | Late failovers | Seeds with one | False takeovers | `motion_share` | `played_mbps` |
|---|---|---|---|---|---|---|
| b1aa4f08 | 872 | 26 | 13 | 420 | 0.874 | 2.21 |
| 54e732d5, with the fixes to recovery | 870 | 15 | 10 | 420 | 0.883 | 2.23 |

The [overcrowded channel](bug-k3-overcrowded-channel.md) is mostly fixed.

## The final protocol

All runs are of 92a79495, in virtual time with sampled payloads. It has the fixes for [slow heads](bug-slow-handover-delays-failover.md), [copies](bug-standby-without-copies-takes-over.md) and [forged feedback](bug-forged-feedback-delays-failover.md).

| Runs | Count | With a late failover | Slowest other failover |
|---|---|---|---|
| The brief's venue: crash | 40 | 0 | 339 ms |
| Cut | 40 | 0 | 822 ms |
| Drained battery; walk | 40; 40 | 0 | Handed over in time |
| `congested-edge-crash`, seeds 1 to 8 in three formats | 24 | **1** (`short`, seed 3: 1.56 s) | |
| The same for 36 s, with the last pause at 28.9 s, inside the change of edge | 24 | **5**: that one, and four at the pause | |
| `overlapping-clips:short`, seeds 1 to 6, for 54 s | 6 | **1** (seed 4: 1.34 s) | 419 ms |
| Seeds 960011, 960025, 960185, 960248 and 960398, which were late before | 5 | **2** (960011 and 960185) | 848 ms |

In the 160 runs of the brief's venue, no healthy seated phone skipped a segment or played only its key layer. In real time, with 200 ms segments, three walking heads cost no seated phone a segment on 3 of 3 seeds (4155908).
Just before that build's fixes to recovery, 11 of the 238 seeds above had a late failover, against 10 at c5671ae0, so **those fixes did not lower the rate in random venues**.
`overlapping-clips:short` holds on its own seed; its miss of 1,656 ms repeated neither at 54e732d5 nor at c5671ae0.

| Traced cause | Runs | Note |
|---|---|---|
| The lost heads and direct downloads hold all downloader slots for a second | `overlapping-clips` 4, 960011, 960185, 815883, 818617 | The replacement is appointed in time, but can only recode. The edge cannot tell a crash from a stall that will deliver its queue, so an earlier slot could collapse the tower. |
| A starved tower brings the replacement few stripes, or late ones | `congested-edge-crash` 3, 816617, 817841 | |
| In a quiet scene, the replacement has only a few useful frames | 815201, 815715, 818179 | |
| A head arrives from the other edge and takes the lease of one that has just failed | The four pauses above | It was already transmitting, so the block gains no sender. The failed head's last evidence precedes its term as a former holder, so it gets no deputy. |

**Attempt for the change of edge.** Beginning that term 360 ms earlier when the successor is adopted (`LeaseTable.handOverLease`) brought three of the four pauses to 0.82 to 0.86 s, and changed none of the other 44 runs of that scenario.
It came after the protocol's last full checks had begun, and is not included.
