# The cost of a received frame, and batches that were reverted

## Problem

match-day.json with 200 ms segments costs about 150 core-seconds per simulated second, of which the channel is 7. The aim was a third.
[virtual-time-driver.md](virtual-time-driver.md) blamed the cache misses of data frames.

All figures are from a shared 32-vCPU Xeon at a load of 35 to 125, and are single runs unless stated. Equal work differed by 40 % between
runs that were minutes apart, so only variants that ran side by side are compared. The whole bowl was not run.

## Profile

The workload is an *arc*: a grid of 8 by 5 blocks with match day's phones, radio and renditions, 3,600 phones, 16 s, one thread. Shares of the
samples after the JIT had settled, without its threads:

| Part | After parsing once | With batches and the playout's gate |
|---|---|---|
| `Phone.onTimer` | 48 % | 36 % |
| Of that, live playout | 22 % | 11 % |
| Of that, the feedback scan | 14 % | 12 % |
| `Phone.onRadioFrame` | 23 % | 30 % |
| Channel and driver | 12 % | 14 % |
| CPU time of the process | 335 s | 265 s |

The two runs have different histories, and the second played more video, so the last row is only an indication.

**The wrong guess was that frames dominate.** With batches, a member of an arc gets about 820 frames and 40 timers a second, from second 4 to 8. Only 29 % of those
frames are video; 36 % are beacons and 23 % records. A timer costs as much as twenty frames, because it declares the needs of a whole playout delay again,
and passes three times over the active generations. Each overheard announcement of another zone's rendition keeps its generation active for 6 s.

The C2 compiler takes 60 to 70 core-seconds before it settles. Short runs measure mostly that.

## Changes

CPU time of the simulating thread on an arc of 1,200 phones for 12 s:

| Change | Commit | History | Gain by itself | On main |
|---|---|---|---|---|
| Receivers share one `EncodedFrame`; `FloodDetector` skips its map below the limit | `19fa7861` | Identical | 71.3 to 68.1 s | Yes |
| The feedback scan skips abandoned generations | `f6a6507e` | Identical | 87.1 to 73.7 s, and 62.5 to 61.6 s | Yes |
| Frames in batches of 8 ms | `dbbe5ee8` | Changes | 68.1 to 68.1 s | No |
| Live playout runs for its own inputs and timers, and otherwise every 50 ms | `7b4220b9` | Changes | 68.1 to 58.2 s | No |
| The scan tests the demand first; generations are assessed and expired every 100 ms | `ff660571`, `3eea766f` | Changes | Not measured alone | No |
| The last three rows together, on the packed cache | `0dcf4f2f` | Changes | 62.5 to 52.1 s | No |

Batches were expected to be the largest gain, and showed none on this arc. Its phones may fit the 300 MB cache; a bowl's do not.

## The batches

`FrameCoalescing` is one rule for `PhoneDriver` and the simulator, like an adapter's interrupt throttling. A frame that needs no answer is due 8 ms after the previous
batch, or at once if that has passed. Timing from the oldest held frame would cost the client a second wakeup per batch, to set the timer. A timer first gets all held frames, so
suppression is unchanged. The phone handles each frame at its receive time, so symbol gaps are too. Members also hold the requests for heads, and a relay holds nothing.

A member of cluster.json with 200 ms segments woke 121 times a second for 1,180 frames, and a member of the arc about 175 times. The delay was 3.8 ms on average and at most 8.0 ms, in virtual time.
The real client's delay was not measured. `benchmarks/run receive-path` counts no wakeups as CPU time, and was not compared. Decoding, disk and cryptography are two thirds of it
([receive-path.md](receive-path.md)), so the protocol alone cannot halve it.

Means and standard deviations of 20 paired seeds, without and with all changes of the history:

| Scenario, 200 ms segments | `motion_share` | `wait_p50_ms` | `tower_copies` |
|---|---|---|---|
| head-churn.json, 36 s | 1, 1 | 97.3 ± 1.6, **100.8** ± 1.6 | 1.109 ± 0.012, 1.104 ± 0.012 |
| shadowed-members.json, 20 s | 0.90 ± 0.09, 0.88 ± 0.12 | 296 ± 158, 338 ± 207 | 1.092 ± 0.021, 1.095 ± 0.027 |
| goal-stand.json with 200 phones, 32 s | 0.997 ± 0.006, 0.997 ± 0.007 | 223 ± 95, 238 ± 120 | 0.248 ± 0.040, 0.246 ± 0.031 |
| An arc of 6 by 3 blocks of 20 phones, 20 s | 1, 1 | 215.1 ± 3.9, 218.3 ± 3.4 | 0.275 ± 0.049, 0.281 ± 0.043 |

The median wait rises by 3.4 ms, which is outside the spread of the first scenario. Airtime, failover times and false takeovers stay within theirs.

## Why they were reverted

Two tests fail with them. Both also fail without them on other seeds, so the changes only moved a failure onto seed 1:

| Test | Failing seeds of 1 to 20, without | With |
|---|---|---|
| `RenditionSimulationTest.shouldKeepTopRenditionDespiteFalseReportsAndOneUnreachedPhone`: `full_share` of 0.11 to 0.88 | 2, 8, 13, 20 | 1, 4, 7, 15, 17 |
| `RelayFaultTest.edgeThatReturns_keepsTheHeads`, pause: a head starts within 3.7 s | 10 seeds | 13 seeds |

Neither cause was traced, and a test's seed is not changed to make it pass. `c3cc68e1` reverts the changes. The long simulations did not finish with them.

## Next steps

1. Fix those two failures on all seeds, then revert `c3cc68e1`. Measure the batches alone on the whole bowl.
2. Do not activate a generation of an unneeded rendition until a symbol of it arrives. That shortens all three passes.
3. Keep a due time per needed generation, so that a timer visits only what is due.
