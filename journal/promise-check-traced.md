# Tracing the check's violations

[The previous check](promise-check-goal.md#open) left four kinds of violation untraced. Two were defects of the product, and are fixed. Two remain, and the [last runs](#runs) added others.
The checker was again written by someone who wrote none of the product.

**No run showed a wrong byte or lost acknowledged data. The check as a whole still fails, and 1,000 phones did not run in real time.**

## Method

The full deployment needs more than the five vCPUs that were free, so each violation was reproduced with two to seven phones and only its own fault.
A temporary copy of `PhoneProbe` sampled the protocol and listener threads every 10 ms. It printed the stack and the CPU time of one that had been runnable for 60 ms.
CPU time separates a long call from a thread without a core, which the probe's own stall monitor cannot: the scheduler prefers a thread that mostly sleeps.

## Causes

| Violation | Cause | Evidence | State |
|---|---|---|---|
| Late skips | [One timer call delivered every held segment of a request](bugs/bug-held-clip-delays-live-outcomes.md). | A clip of 56 s: 1,050 ms of CPU, and five skips 104 to 904 ms late. | Fixed by bf2f31f1. The same run then had no skip over 5 ms late. |
| `match-time` | The leader acknowledged a segment when its deadline was final, but held the manifest until the predicted time. | Up to 894 ms early in virtual time, and 296 ms on real processes. | Fixed by 73e7a89f; at most 47 ms since. |
| `premature-skip` | A phone wakes from a pause with an old timeline, and skips a segment that is not published yet. | 17 skips, 0 to 13 ms after the pause. | The conditions allow 14. **The other 3 were captured before the pause, and remain violations.** |
| `lost-future` | All servers restart with wrong clocks, so none can measure the outage. The video that is spooled meanwhile continues the old numbers, which phones have already skipped. | Three of three restarts: one segment each, skipped before its capture ended. | **Open.** The segment is saved. |

The records of the three original late skips were gone, so their cause is an inference. Both defects can produce them: early acknowledgements made the checker count punctual skips as up to 150 ms late.

Wrong guesses:

- **TLS or the disk blocks the protocol thread.** Handshakes have their own threads, and reads of the cache were a small part of the long calls. Class loading does delay outcomes by up to 1.1 s, but only while all JVMs start.
- **libfaketime causes the load.** It adds 0.3 µs to a reading of the wall clock, and nothing to the monotonic one.

`PhoneDriver` still handles up to 4,096 frames before a due timer. That took about 40 ms of CPU after a stall.

## Changed rules

A second reader accepted the first two, and asked for the condition on the capture time.

| Rule | Change | Effect |
|---|---|---|
| Clock offset | The first decile of the acknowledgements' lags, but at most 50 ms above the smallest | Stricter. The decile alone had hidden the early acknowledgements. `goal` now checks `match-time` too, and both parts have a mutation for it. |
| `premature-skip` | Accepts video that was captured while the phone could get no timeline for a playout delay: until 100 ms after its own pause, or after all servers stopped | **Looser**, by the fourth of the [conditions](../docs/promises.md#conditions). It had reported 17 and 3 such skips, and now reports 3 and 0. Three new mutations lie just outside. |
| Renditions | The audit reads all eight | Stricter. It still read six. |
| `lost-future` | 49e09802 bounded spooled video by the old schedule, and 90efadca added that case to the conditions. | **Reverted** by c38d94e0: it weakened a promise to fit the product. |

## Runs

All ran on one 32-vCPU Xeon at 2.8 GHz. Its other vCPUs were busy, unless the row says otherwise. The runs of `goal` and `processes` used the sampling probe, except the first and the last.

| Part | Commit | vCPUs | Exit code | Result |
|---|---|---|---|---|
| `processes-2000` | 9013a67c | 5 | Stopped, twice | Without libfaketime; then overloaded |
| `goal` | 9013a67c | 5 | Not recorded | Overloaded: an origin took 25 s to start, and the recorder timed out. |
| `goal` | dbce02f7 | 10, over 90 % busy | Not recorded; failed | 10 late skips, 36 missing outcomes, 1 `report`. Failover at most 294 ms; 31 of 31 mutations. |
| `processes-200` | dbce02f7 | 10 | Stopped, twice | Two runs overlapped by mistake. |
| `processes-200` | 8800ab80 | 10 | 1 | 143 missing outcomes of 18,218. Failover at most 409 ms; 40 of 40 mutations. |
| `match` | 8800ab80 | 10 | 0 | 11 of 11 mutations |
| `goal` | 671a448 | 16 | Stopped during the mutations; failed | 25 missing outcomes of 18,927, and no other violation. Failover at most 191 ms; the mutations did not finish. |
| `scripts/rehearse` | 671a448 | 7 | 0 | 171 s |
| `scripts/test-multicast` | 671a448 | 7 | 0 | `examples/save-stream`, unchanged since da272c7e, compiled and saved the published hashes. |
| `simulate`, format `short` | 9013a67c | 5 | Stopped | The 40 runs that finished passed. |
| `simulate`, outside `slice` | dbce02f7 | 4 | 0 each | 57 of 98 ran. |
| `scripts/test-hosts goal` with 123 phones | 9013a67c | 5 | 1 | Overloaded |
| `scripts/test-hosts goal` | dff6ca29 | 32, idle | 1 | See below. |
| The four releases' fixtures | dbce02f7 | 1 | 0 | 19 tests |
| Scripts that reproduce earlier bugs | 9013a67c | 5 | 0 each | 58 of 133 ran: those of the origin, its history and the operator, and seven others. |

- **The late skips** came 101 to 252 ms after their deadlines. The protocol threads had 11 to 15 % of a core, and no call was long. On 16 vCPUs, none was late.
- **The missing outcomes** all belong to the first 6 s of video, while over 20 JVMs start. In `processes-200`, the edges started after the first capture, and no phone had an outcome before those deadlines.
  The conditions exempt a phone that has not learned the time. The record does not show when it did, so the rule is unchanged.
- **The match report** lacked 11.6 of 1,112 s on one camera, where the rule allows 3, and it named the four crashes of edges. An edge confirms a phone's report of 10 s at once, and stores it up to a second later. That is the likely cause; it was not reproduced, and the last run passed that rule.

## 1,000 phones on several hosts

`scripts/test-hosts goal` runs `goal-stand.json` on six network namespaces, and crashes nine heads, an edge and the leader. In `simulate` at 9013a67c, that scenario holds all promises, with a `motion_share` of 0.973.

In real time, 95 % of the medium's windows were late, by up to 8.2 s. It carried 72 million receptions with 3.6 cores, and the phones used 17. Video degraded from 7 s on, before any crash, and `motion_share` was 0.02.
Every hash was right, but the run says nothing about deadlines or failover. The medium was not profiled; its channel has one thread.

Lag also gave false alarms. A leader was killed before its report of a publication had left, so the history lacked it, and seven plays appeared unpublished.
A phone played two segments 55 ms after the harness had switched its stream, which `reference` reported. One `lost-clip` was not traced.

## Not run

- `processes-2000` never reached its end, and `processes-200` did not run on the last commit.
- The part `emulate`, 41 simulations, and `slice`, which CI runs. No simulation here includes the changes after dbce02f7.
- 75 scripts of earlier bugs: those of the client, the emulator, ingest and relaying, and of 81c4eb3. The other 58 ran only before this round of fixes.
