# Independent promise check

## Problem

The harness that runs a scenario also writes the history that `check` judges, so a shared misreading
would go unnoticed. It also starts phones with an instant tower connection and cameras that never
restart. `promise-check/` records and judges with separate code.

```sh
promise-check/run                        # processes, match, simulate and emulate; exit code 1 after a violation
promise-check/run slice                  # the deterministic part that scripts/test runs
SEED=77 promise-check/run old-disks:short  # one scenario in one format
```

## Promises and the rules that check them

| Source | Promise | Rules |
|---|---|---|
| Integrity | Only bytes with the source's hash for that rendition are played, fetched or served, and only once published. `full` and recovery mean rendition 0. | `integrity`, `rendition`, `unpublished` |
| Durability | No acknowledged segment is lost, in any rendition. A restarted publisher leaves no gap or duplicate in what it spooled. | `lost-segment`, `lost-capture`, `continuity` |
| Durability, client API | A phone that returns within 60 s recovers; requests are retried until delivered. Only an unused number is reported as unused. | `recovery`, `false-gap` |
| Playout | One outcome per segment, in order, by the deadline. | `missing-outcome`, `order`, `late-play`, `late-outcome` |
| Playout | A segment without a key frame plays whole only after its predecessor did, in the same rendition; also in clips. | `reference`, `clip-order` |
| Timeline | A skip costs no later video. A connected phone skips an unpublished segment only on schedule, while a fault has silenced the origin. | `lost-future`, `premature-skip` |
| Match time | No wall clock moves it, it survives restarts, and skew is reported. | `match-time`, `skew`, `stall` |
| Origin | Edges and publishers that are cut from the leader are served within 1 s. Without a fault, publication takes at most 100 ms. | `stall`, `publish-lag` |
| Failover | A replacement sends a head's share within 1 s of the fault, or 2 s if the head withholds video. | `failover`, `head-share`, `untimed` |
| Failover | That also holds with low batteries or a spent tower budget, and the cluster skips no segment. | `failover`, `stall` |
| Walking | A block whose heads walk away, and a group that leaves all heads, return to moving video. | `steady-state` |
| Tower | Phones never collapse it. | `tower` |
| Robustness | A replica with an old or empty disk catches up before it answers. | `stale-read` |
| Robustness | A fault costs only time: no process exits, and playback returns. `publish` continues within 5 s of a network camera's return. | `failure`, `steady-state`, `reconnect` |
| HTTP API | An acknowledged change is durable, and visible on the replica that answered. A withdrawal is final. | `lost-clip`, `read-own-write`, `withdrawn-play`, `catalogue` |
| Encryption | The radio carries no plaintext. | `plaintext` |
| Tickets | A revoked ticket stops at once with a tower link and within 60 s without, and stays revoked. Only its seat gets a new token. A match ticket ends with its match. | `revocation`, `ticket`, `next-match` |
| Editing | Acknowledged in and out points, titles and pins reach every replica and phone. | `lost-edit`, `lost-clip` |
| Lost replica, backup | Two replicas resume unaided, but not from stale disks alone. A restore has all acknowledged data. | `incomplete`, `stale-read`, `lost-segment` |
| Results | `report.json` follows its definitions. | `report` |

## Method

**Real processes.** Three `origin`, two `edge` and a `publish` with the default ladder each have a host on a private LAN,
with TLS. Sixteen phone processes use the public client library on loopback multicast and drop 20 % of their frames.
HTTP clients read segments and cut and withdraw clips on random replicas, and phones request those clips. The run is
made with segments of 2,000 and of 200 ms, and has about 85 faults:

- SIGKILL or SIGSTOP of the leader, a follower, two replicas or all three, timed to fall near a commit;
  of one or both edges; and of the publisher. One leader dies just after a key rotation.
- Restarts with the same, an empty or an old disk. Once, a majority returns without acknowledged data, 9 s before the
  only replica that has it.
- The same for random heads and members, and heads that lose their transmitter. Three phones return after about 59 s,
  as all heads die.
- Silent cuts between the leader and its followers, the edges or the publisher; between an edge and all replicas or
  all phones; and between the publisher and all replicas.
- Wall clocks that libfaketime steps by +600 s and -3 s, and a restart of all servers with clocks 1 to 2 hours slow.
- A second `publish`, whose network camera is killed, and later goes silent with its socket open.

At the end, every rendition of every segment, and every clip, is downloaded from every replica.

**A match** (`promise-check/run match`) uses the same deployment with match tickets, and two phones without a tower link. Clients
cut, rename and pin replays throughout. In order:

1. Three tickets are revoked. The leader that acknowledged it loses its disk, and both edges restart.
2. One replica is lost. The other two restart together, once with an old disk. The lost one returns beside a disk from before
   its exclusion, 9 s before the only current one. Then all three are killed, and two resume with `--disk-is-current`.
3. One replica is backed up, all three directories are deleted, and the backup is restored.
4. Everything is downloaded. Samples of about 40,000 source symbols from the radio are searched in the segments' plaintext.
5. `match new` starts the next match, in which only one phone gets a ticket.

**Scenarios.** Forty-one scenarios run in `simulate`, each in three formats: `basic` as written, `ladder` with lower
renditions, and `short` with those and 200 ms segments. Two also run in `emulate`. The checker derives deadlines, a
cut's segments and lost heads itself, and ignores `deadline_ms`, `head_lost` and `failover_clock`. It compares each
`head_started` with the radio trace, and recomputes twelve figures of the report.

**The checkers can fail.** Each run corrupts two real histories in 23 ways and the process record in 33 and the match's in 10, and
fails unless the intended rule reports each one. Each scenario with a `stall` or `steady-state` rule adds one mutation.

## Findings

No run showed a wrong byte, a lost acknowledged segment or clip, a stale read or an outcome out of order.
The nine report figures agreed in every run.

| | Found by | Defect | Status |
|---|---|---|---|
| 1 | `repeated-head-loss` | Failover took 1.5 s when all heads and then their replacements crashed: dead phones held 24 of the 25 downloader slots. | Fixed: 0.6 s |
| 2 | `edge-flapping` | The tower collapsed when the radio was jammed and one edge paused for 1.1 s. | Fixed |
| 3 | `no-coverage` | A phone without a tower link got no video and no outcome for a stream that no neighbour watched. | Fixed |
| 4 | Processes | A restarted phone took a neighbour's replay for the live position before its first round trip. It reported 46 skips, ran ahead of the feed and lost 9 playable segments. | Fixed; not seen again |
| 5 | Processes, `origin-outage` | After an origin outage, connected phones skipped the backlog before its publication. | Fixed |
| 6 | `origin-outage` | With a 120 ms fsync, a full restart elected no leader for 10 s, or with seed 77 in the remaining 113 s. A voter began its own pre-vote before its vote reached the winner. | Fixed by 3dce677, which caused finding 10 |
| 7 | Processes | A phone paused for more than 64 catalogue entries kept one withdrawn clip listed, and reported another as withdrawn and then as published. | Fixed; `CatalogueGapTest` |
| 8 | `no-coverage` | A restarted phone without a tower link played a segment 3.3 s late, during an origin stall with delayed frames. | Fixed after c5d9270, except for a paced replay to a phone that no neighbour answers; `TimeRelayTest` |
| 9 | Review | The failover clock can stop too early if a cluster is lost in two steps ([review](multi-machine-runs.md#independent-review-of-fix-3)). | Fixed by 1e6ec0e; `LateDetectionTest` |
| 10 | `origin-faults` | Three running replicas had no leader for 30 s after an earlier pause of two of them. | Fixed by d06f3f5, and for a failing candidate after c5d9270; `OriginFaultTest` |
| 11 | `short-delay` | Three connected phones skipped a segment 148 ms before its publication. | Fixed for this scenario by 1963bf7, and for slower links after c5d9270; `LivePlayoutTest` |
| 12 | Processes | Two phones that restarted while a segment was overdue skipped it 1.6 and 3.3 s before its publication. | Fixed after c5d9270; `start-during-origin-outage`, and see [playout-deadlines.md](playout-deadlines.md) |
| 13 | Review | From 6792811, the harness recorded no `head_lost` for a machine whose loss it detected late, so it did not time that failover. | Fixed by 8aeccb2; `MeasurementTest` |
| 14 | Review, `small-combined` | After an edge change, surviving and draining heads got another `head_started`, which could end a failover early. | Fixed by 8aeccb2, which caused finding 15; `MeasurementTest` |
| 15 | Review | The failover clock stopped for up to 500 ms if the only candidate had just left in a planned handover. | Fixed by df63f7d; `MeasurementTest` |

`check` accepts the histories of findings 2, 5, 6 and 10, because none of its four rules is broken. For finding 6,
stale election timers were the first guess; cancelling them (0cd66fd) did not help seed 77. Suppressing
pre-votes for 500 ms plus two fsyncs after a granted vote elected a leader at the first attempt in 9 of 9 runs.

Within the promises, but weak:

- With a 400 ms playout delay, the crash of three heads just before a segment's end costs every phone that
  segment's full quality.
- Failover took 0.92 s in `head-and-server-faults`, close to the limit (0.62 s at 748af7c).
- A segment whose commit is interrupted keeps its old signed deadline, so every phone may skip it.

## Repeat at 748af7c

One run of all three parts, with unchanged limits, workload and seeds, **exited with 1** after 289 s.
Batch jobs shared the host: the load was 49 to 82 on 32 cores.

| Part | Result |
|---|---|
| Processes | No violation in 52 faults. 796 full, 23 key-only and 15 skipped outcomes; failover at most 189 ms; the last request was served 34 s after the faults. |
| `simulate` | 20 of 22 scenarios passed; failover at most 661 ms. `origin-faults` had 7 `lost-capture` violations, and `short-delay` 3 `premature-skip`. |
| `emulate` | No violation; all 336 outcomes full; failover 244 ms. |
| Self-tests | 18 of 18 and 12 of 12 mutations detected. |

**Finding 6** is fixed: with seed 77, the restarted replicas elect a leader in term 2, and all outcomes are full.

**Finding 7** is fixed. One phone process had a catalogue gap, and no withdrawal was undone. The cost is that
this phone also reported 17 published clips as withdrawn. `CatalogueGapTest` is deterministic, and fails
under each of four mutations: dropping withdrawn entries, not reporting dropped clips, accepting an
unrequested old entry from the edge, and accepting a lookup's answer from the radio.

**Finding 8** no longer occurs in `no-coverage`, so the check's exemption is removed; the stored histories give
the same verdicts without it. The fix relies on heads' clocks, however. With the protocol fixtures, a phone
that had reached no edge played a segment 3.0 s late when its first records came from a member, or in delayed
frames of a head. With a head's current frames it did not.

**Finding 10** is a regression from 3dce677; the scenario passes with the election code from before that commit.
A voter starts no election for five times its sync duration. Two replicas were paused for 7 s during an fsync
and voted on resuming at 35 s, so both were blocked until 70 s. At about 40 s the leader gave up its role
because of its slow disk. No data is lost: with `duration_s=180`, publication resumed at 70.4 s and all 88
segments were published. In a separate copy, clearing `earliestElectionUs` once a leader is known passed
`origin-faults`, `origin-outage` with seeds 6, 77 and 9120, and the 235 origin tests. That leaves the long delay
in place if the candidate fails before its first heartbeat.

**Finding 11** needs a short playout delay, a slow link and a late publication. With a 400 ms delay, the phones
asked their edge for the manifest 210 to 220 ms after the capture. Their round trips took 156 to 166 ms, so
NotPublished arrived just after the skip. The skips are explicit and in order, so the four promises hold.
The request time should allow for the measured round trip.

**Documentation.** The byte layouts in `docs/wire-format.md` agree with the parsers. These statements in
`docs/protocol.md` and `docs/promises.md` were corrected:

- The planner gives `arena.json` 80 slots, a 322 ms cycle and 5 senders, not 67, 270 ms and 6.
- Forged clocks were said to move turns by about 1 ms. `ProtocolClock` moved 1.2 ms at a head's rate of round
  trips, 2.0 ms at a standby's and 14 ms at a member's, from which a new head can start.
- The rule for changing blocks was out of date. The descriptions of replay priority, direct downloads,
  downloader counting and old records omitted conditions.

## Repeat at 1e6ec0e

One run of all three parts, with the check unchanged, **exited with 1** after 278 s. Other jobs, including the
experiments for this review, shared the host: the load was 36 to 65 on 32 cores.

| Part | Result |
|---|---|
| Processes | 2 `premature-skip` violations in 52 faults (finding 12), and no other. 786 full and 17 skipped outcomes; failover at most 189 ms; the last request was served 38 s after the faults. |
| `simulate` | 22 of 22 scenarios passed; failover at most 661 ms. |
| `emulate` | No violation; all 336 outcomes full; failover 231 ms. |
| Self-tests | 18 of 18 and 12 of 12 mutations detected. |

**Finding 9** is fixed, and the measurement is at least as strict as before. The clock stops at the maximum of
the former stop time and the times at which the cluster's phones were lost, so it never stops earlier. The limit and the
two existing cases of `LateDetectionTest` are unchanged. The new case passes, and fails with the former `HeadMonitor`.

**Finding 10** is fixed for `origin-faults`. The change affects only when a pre-vote may start, not who may
vote. From the code, the inflated delay remains if the candidate fails before its first heartbeat.

**Finding 11** is fixed for `short-delay`. The request time is unchanged at the default playout delay of 2 s. At
400 ms or less, phones ask the edge without jitter. With 1,000 phones, a 400 ms delay and a leader crash, that raised
the uplink messages from 38,669 to 42,292, without a collapse. The allowance is a constant, not the measured round
trip, so at that delay a round trip above about 250 ms is still too slow. The fixes for 10 and 11 added no unit test.

**Finding 12** is open. Two restarted phones subscribed while the next segment was overdue, once because two
replicas were down and once because the publisher was. They skipped it 403 and 544 ms after subscribing, at its
earliest possible deadline, which was 3.3 and 1.6 s before its publication. Other phones played it in full. The skips
are explicit and in order, so the four promises hold.

- It needs no host load. In `simulate` with 60 phones and seed 1, crash 20 members from 11 to 13.6 s and all replicas
  from 11.9 to 16.9 s: 14 of the 20 skip segment 5, 3 s before its publication.
- It is not a regression from the fix for finding 11: the history is identical without that fix.
- `skipWithoutManifest` waits 200 to 533 ms before it asks the edge, however little time remains. In a separate copy,
  deriving that wait from the remaining time cut the 14 skips to 4, so this is probably only part of the cause. The full
  share of that run also fell from 0.85 to 0.67, which was not examined.
- The scenario checker accepts that history, because it applies `premature-skip` only to scored segments. The process
  checker applies it to every outcome.

## Repeat at 58f44ab

This repeat follows the planner change for widely spaced blocks. One run of all three parts, with the check
unchanged, **exited with 0** after 278 s. Other jobs shared the host: the load was 23 to 87 on 32 cores.

| Part | Result |
|---|---|
| Processes | No violation in 51 faults. 802 full and 15 key-only outcomes; failover at most 215 ms; the last request was served 19 s after the faults. |
| `simulate` | 22 of 22 scenarios passed; failover at most 659 ms. |
| `emulate` | No violation; all 336 outcomes full; failover 230 ms. |
| Self-tests | 18 of 18 and 12 of 12 mutations detected. |

There is no new finding. **Finding 12** did not occur in this run, but it is not fixed; `docs/promises.md` now
states it as a condition. The remaining cases of findings 8, 10 and 11 are also unchanged. No scenario was added
for the planner change, so this run checks for regressions, not for that change's benefit.

## Repeat at c5d9270

This repeat follows the change that treats feedback as a request for uploads only. It ran at 3da907a, which differs
from c5d9270 only in the journal. One run of all three parts, with the check unchanged, **exited with 0** after 271 s.
Other jobs shared the host: the load was 34 to 54 on 32 cores.

| Part | Result |
|---|---|
| Processes | No violation in 52 faults. 813 full and 15 key-only outcomes; failover at most 223 ms; the last request was served 3.5 s after the faults. |
| `simulate` | 22 of 22 scenarios passed; failover at most 659 ms. |
| `emulate` | No violation; all 336 outcomes full; failover 249 ms. |
| Self-tests | 18 of 18 and 12 of 12 mutations detected. |

There is no new finding. **Finding 12** did not occur in this run, but is still open, as are the remaining cases of
findings 8, 10 and 11. The commit added no test or scenario, so this run checks for regressions, not for the fix itself.

## Review of tests and measurements after e5569f2

### Removed heads in `HeadMonitor`

**The old rule was wrong.** It ignored a removed head for only 200 ms, but a head transmits its queue for longer, and
learns of its removal late on a slow link. In campaign seed 1868, three heads got a `head_started` about 200 ms after
their replacements did. One of them then crashed and counted as lost, although it left no vacancy, which gave a
failover of 28.6 s. Such a start could also end a real failover early.

**The first new rule was less strict** (finding 13). The medium detects a lost machine after 2 s and backdates the
fault. By then the edge has removed that machine's heads, and a removed head could no longer be lost. `simulate` was
not affected. Failover figures for faults outside a scenario are invalid from 6792811 until 8aeccb2.

**Both rules counted false starts after an edge change** (finding 14). When the paused edge of `small-combined`
resumed, the five surviving heads started again, at e5569f2 too. At e5374e9, three draining heads did as well, because
the paused edge's appointments still counted. The fix kept a head marked as started after a planned removal, and so
excluded it from the candidates: a test failover of 1,200 ms was reported as 800 ms (finding 15).

Eight new cases in `MeasurementTest` cover both directions. Two fail with the old rule, one with finding 13 and one
with finding 15. Unchanged: a fault within 200 ms of a head's removal is not timed, even if that head has only moved
to another edge.

### The battery case of `HeadSelectionTest`

The old test was right for the old default; the product's policy changed. The case has the same assertions with an
explicit limit of 0.15, so it is as strict for a fan's own limit. `ScarceCandidateTest` covers the new default. Fans
get less than before: by default a phone with 1 to 15 % battery can be a block's only head. In return, `low-battery`
has a full share of 1 instead of 0.36.

### Heads without a downloader slot

Their `head_started` meets the promise's wording, but proves little. It can be a single frame that the edge requests
as a test, recoded from overheard symbols. A separate copy of e5374e9 logged when such heads got their slots:

| Scenario | Longest wait for a slot after a fault | Full share |
|---|---|---|
| `spent-tower-budget` | 1.06 s from the appointment, 1.68 s from the fault | 1 |
| `repeated-head-loss` | 1.04 s from the appointment | 0.99, as at e5569f2 |
| `sector-head-loss` | 1.82 s from the appointment, after an edge change | 1 |

The other heads carry the stripes meanwhile. The edge relies on supplied heads that may have failed undetected,
however. One cluster of `spent-tower-budget` therefore had heads but no supply for 440 ms, until 600 ms after the
fault. A history does not show such a gap, so the `stall` rule checks its effect on playback.

### Other changes

| Change | Verdict |
|---|---|
| Channel, tower model, scenarios, history checkers, scoring, `kept_up` thresholds | Unchanged |
| Tower delays in `emulate` start at the wall time | The old start was wrong and shortened delays. Stricter. |
| `sender_timers` is sampled before a phone reads its frames | Slightly less strict: 40.1 % late, against 40.6 % when sampled afterwards, in one overloaded run of `stand.json` on 8 cores |
| Phones poll one log of deliveries | As strict: the polling delay counts in `receptions`, and an overwritten entry fails `kept_up`. |
| Emulated phones share joined segments | As strict for integrity, because each still decodes and hashes. It saves a copy that a real phone makes. |
| A forger of feedback also claims to be remote | Stricter |
| `CatalogueGapTest` | The old test required a false withdrawal. The new one forbids it, and allows a lookup before a true one is reported. |
| jqwik properties have a fixed seed | Reproducible, but later runs try no new inputs. |

### New scenarios

`premature-skip` now applies to every outcome, not only to scored segments. The scenarios were not changed after their
first run; the `stall` and `steady-state` rules were written after it.

| Scenario | At e5569f2 | Full share at e5374e9, without a violation |
|---|---|---|
| `walking-heads` | 4 `steady-state` violations | 0.998 |
| `remote-group` | 32 `steady-state` violations | 0.987 |
| `low-battery` | 5 `failover` and 334 `stall` violations | 1 |
| `spent-tower-budget` | Passes, so it only guards against regressions | 1 |
| `start-during-origin-outage` | 39 `premature-skip` violations | 1 |

In `remote-group`, phones lose full quality for two segments on the way, and for three after six of the ten crash.
The failover promise does not cover a group's supplier.

## Repeat at df63f7d

One run of all three parts on 16 cores, with unchanged limits, workloads and seeds, **exited with 0** after 337 s.
Other jobs shared the host: the load was 11 to 151 on 32 cores.

| Part | Result |
|---|---|
| Processes | No violation in 53 faults. 819 full and 43 key-only outcomes; failover at most 281 ms; the last request was served 1.3 s after the faults. |
| `simulate` | 27 of 27 scenarios passed; failover at most 674 ms. |
| `emulate` | No violation; all 336 outcomes full; failover 261 ms. |
| Self-tests | 18 of 18, 12 of 12 and 4 of 4 mutations detected. |

There is no new finding. Two figures are worse than before, and neither was traced: the processes had 43 key-only
outcomes instead of 15, at a much higher load, and the simulated `small-combined` has 334 of 336 full outcomes instead of all.

## Repeat at 2220e8e

This repeat follows two fixes: a stalled recovery is requested again despite redundant repair, and only remote phones
that no head covers get a supplier. One run of all three parts on 32 cores, with unchanged limits, workloads and seeds,
**exited with 0** after 255 s. The host was otherwise idle: the process part measured a peak load of 0.2 per core.

| Part | Result |
|---|---|
| Processes | No violation in 52 faults. 797 full and 6 key-only outcomes; failover at most 189 ms; the last request was served 1.0 s after the faults. |
| `simulate` | 27 of 27 scenarios passed; failover at most 674 ms. |
| `emulate` | No violation; all 336 outcomes full; failover 227 ms. |
| Self-tests | 18 of 18, 12 of 12 and 4 of 4 mutations detected. |

**No test or measurement was weakened** after df63f7d. `MeasurementTest` only gained cases. `StalledRecoveryTest` keeps
its case and its 6 s limit. Its new case allows 11 s, because with redundant repair the request follows a 7.5 s stall; it
passes, and fails with the former `SegmentFetcher`. The supplier change added no test.

**The supplier change lowers the full share in `walking`** from 0.997 to 0.991, within the promises. That scenario now
appoints one supplier instead of two, and 13 of its 1,500 outcomes are not full, instead of 5. The attribution rests on
the supplier count; the fixes were not run separately. The other 26 simulated histories are byte-identical to those at
df63f7d, so `small-combined` still has 334 of 336 full outcomes.

**The 43 key-only outcomes did not recur**, except at startup:

| Segment | At df63f7d | At 2220e8e |
|---|---|---|
| Segment 0, with cold JVMs and before any fault | 15 | 6 |
| Three segments around the crash of five phones at once | 13 | 0 |
| The segment after both edges crash while a replica is paused | 15 | 0 |

Host load is the probable cause, but one run does not prove it: the code and the fault timing differ too. The fault in
the last row also accounts for all 15 key-only outcomes in each of two earlier runs.

## Repeat at 15f7e9d

This repeat follows the replay changes after acb2122. One run of all three parts, with the check unchanged,
**exited with 0** after 277 s on 32 cores, beside the experiments below.

| Part | Result |
|---|---|
| Processes | No violation in 51 faults. 746 full and 15 key-only outcomes; failover at most 173 ms; the last request was served 1.6 s after the faults. |
| `simulate` | 27 of 27 scenarios passed; failover at most 667 ms. |
| `emulate` | No violation; all 336 outcomes full; failover 234 ms. |
| Self-tests | 18 of 18, 12 of 12 and 4 of 4 mutations detected. |

### New scenarios

They were not changed after their first run. Each ran with its own seed, and with further seeds from 9401.
A restarted phone does not repeat its clip requests, so `recovery` ignores those that a crash cancelled, in the two
clip scenarios only.

| Scenario | Faults | Result |
|---|---|---|
| `overlapping-clips` | Four clips of 8 to 60 s; head, edge and leader crashes, pollution and forged feedback | 3 of 3 seeds passed. The 95th percentile of the clip start is 47 to 52 s (66 s at acb2122, one seed). |
| `small-clips` | Similar, with 30 phones | 7 of 7, and two runs of `emulate`. In both of those, most phones lost full quality for the segment during the edge crash. |
| `uncovered-switching-400`, `-1500`, `-5000` | Restarts and switches without a tower link, also during an origin stall, at that playout delay | 21 of 21, and one run of `emulate` |
| `congested-edge-crash` | A 6 Mbit/s tower, a clip, head pauses and edge crashes | **0 of 3**: finding 16 |

Two probes ran outside `promise-check/`:

- **Camera pauses**, which a scenario cannot express. On `TestNetwork`, 16 members restarted or switched around a pause
  of 0.3 to 12 s, in 40 runs at each of four playout delays. Connected phones played everything in full. For the
  others, see finding 18.
- **Fans' failover**, with real processes. Each replica was killed in turn, one returned with an empty disk, and one was
  paused. Every cut and upload succeeded after the kills. The pause cost each phone one 502, after 30 s. All 18
  acknowledged clips were then listed on every replica.

### Findings

All three also occur at acb2122.

| | Promise | Defect | Reproduction |
|---|---|---|---|
| 16 | Tower | Edge crashes on a congested tower collapse it. | `congested-edge-crash`. Also at 12 Mbit/s, and at 20 Mbit/s with seed 9406 (1 of 7). With only the congestion and the crash of both edges: 3 of 7 seeds, and 0 of 6 at 20 or 100 Mbit/s. |
| 17 | Failover | A paused head was replaced after 2,038 ms, with both edges running for 6 s. `check` reports it too. | That scenario with `--set 'events.0.values={"tower.sector_mbps":12}'` |
| 18 | Playout | A phone without a tower link that subscribes during a camera pause reports no outcome for the first segments after it. `extrapolateStalledFeed` starts beyond them. | Pause for 8.3 s after segment 3, and restart the phone 5 s after that segment: 7 is skipped and 8 plays, but 4 to 6 have no outcome. Of 5,533 outcomes, 245, 175, 85 and 0 were missing at delays of 400, 1,000, 2,000 and 5,000 ms. |

Within the promises, but weak: on the 6 Mbit/s tower, without any node fault, one clip of 20 s lowers the live full
share from 0.94 to 0.125, as at acb2122.

### Changes to tests after acb2122

**None is less strict.** `Adversary` also claims a full queue, which is stricter. `TowerMessageTest` inserts the
heartbeat's new optional field before the unknown trailing bytes; it still checks the old encoding and every prefix,
and a new case checks the field. The other edits add cases or assertions, or follow changed signatures.

## Repeat at 5e609e0

This repeat follows the fixes for findings 16 to 18. The three parts ran at the same time, which overloaded the host:
the peak load was 4.3 per core. **`emulate` exited with 1**, and was not repeated.

| Part | Result |
|---|---|
| Processes | No violation in 52 faults. 796 full and 41 key-only outcomes; failover at most 207 ms. |
| `simulate` | 32 scenarios passed. `congested-edge-crash` did not finish within a 200 s timeout, so **finding 16 stays open**. |
| `emulate` | `small-combined` passed. `small-clips` had **12 `missing-outcome` violations**, reported for segment 10, during which both edges crash. The skips came 830 to 890 ms after the deadline, while senders' timers lagged by at most 55 ms. Not traced; a restarted edge may answer NotPublished before it has caught up. |
| Finding 17 | Its reproduction passes, with a failover of 343 ms and no collapse (one seed). |
| Finding 18 | Fixed: the camera pause probe misses no outcome. Up to 9 of 5,533 fewer are full. |

With one clip on the 6 Mbit/s tower, the live full share is now 0.375 instead of 0.125, and 10 % instead of 70 % of the
requested clip segments arrive within that 42 s run. The changed case of `LivePlayoutTest` is as strict as before: it
requires three more skips within the same time bounds.

## Repeat at d4b8b5d

The author of that commit ran the unchanged check once, at a peak load of 3.3 per core. All 33 simulations passed, including
`congested-edge-crash` on its own seed, and so did both real-time scenarios. **The process part exited with 1**: ten skips of
segment 37 were about 2.3 s late. Two replicas were killed 3 ms after that segment was signed, so it was saved 2,241 ms after
its deadline; the first skips followed within 35 ms. docs/promises.md states this case, but the rules of the check allow no
time for such a skip: an earlier one would be premature. Neither the rules nor the product were changed.

## Renditions, short segments and leases

The simulations are deterministic. The real-time parts shared a host of 32 cores with other jobs, at a peak load of 2.7
to 4.4 per core, so their late outcomes of about 100 ms and their publication lags cannot be told from host stalls.

### Rules that changed

| Rule | Change | Reason |
|---|---|---|
| `premature-skip` | **Less strict.** It allows a skip once a fault has silenced the origin for a playout delay. | A phone cannot tell that from edges that are cut off, where waiting makes its skips late. The cost: `origin-outage` has a full share of 0.70 instead of 1. `lost-future` now forbids any phone to skip a segment before its capture ends. |
| `lost-clip` | A preview must have every video sample, and all but two audio samples. | Previews are retimed, so they no longer contain the segments' bytes. |
| `steady-state` in scenarios | Accepts `reduced`. | That outcome cannot occur in the `basic` format. The process rule still requires `full`. |
| `integrity` of a cut | Again compares by index. | For a short time it accepted any segment of the stream. |

`clock-step-restarts` first also crashed the camera. The harness cannot score the jump in the numbers that follows, so
that case moved to the process part. Simulations have an 8 GiB heap, because `overlapping-clips:short` needs more than 4.

### First run

| Part | Commit | Result |
|---|---|---|
| `simulate` | 0ca1d23 | 107 of 123 passed; one ran out of heap. No integrity violation. Findings 19 to 25. |
| Processes | 0915aa1 | No wrong byte, lost segment or clip, stale read or unserved request. Findings 26 and 27. Earlier attempts, at a load of 6.8 per core, timed out while a replica started or caught up. |
| `emulate` | 36b7146 | 3 of 4 passed. Finding 28. |

### Final run, at 5c37347

The run began at c11f2ca, and was repeated because two changes to the edge followed it. Both results are given.

| Part | c11f2ca | 5c37347 |
|---|---|---|
| `simulate` | 122 of 123 passed. | 122 of 123 passed, with failover at most 970 ms. `congested-edge-crash:short` had **two failovers of 1.8 and 2.25 s** in both runs (finding 24). |
| Processes, 2,000 ms | 89 faults; failover at most 521 ms. **32 `steady-state`** (finding 29), **2 `lost-future`** (30), and one skip 106 ms late. | 84 faults; failover at most 540 ms. No violation. |
| Processes, 200 ms | 84 faults; failover at most 488 ms. **1,136 `steady-state`** (29) and **26 `late-outcome`** (26). | 84 faults; failover at most 478 ms. **19 `premature-skip`** (31). |
| `emulate` | 3 of 4 passed. `small-clips:short` had a **publication lag** of 505 ms (28). | Not repeated. |
| Self-tests of the processes | 32 of 32, and 32 of 33: `steady-state` had no passing outcome left to corrupt. | 32 of 32 and 33 of 33. |

The timing of the process faults is random, and neither change addresses findings 26, 29 or 30, so those stay open.

### Findings

| | Promise | Defect | Found by | Status |
|---|---|---|---|---|
| 19 | Playout | A restarted phone without a tower link skipped a key segment, and gave no outcome for the rest of its group. | `cluster-rejoin:short` | Fixed |
| 20 | Playout | Such a phone skipped up to 1.4 s late after a restart during an origin pause. | `no-coverage:short` | Fixed |
| 21 | Durability | Such phones never received segments that they requested before their publication, or one that was in flight at their crash. | `no-coverage`, `cluster-rejoin:short` | Fixed |
| 22 | Timeline | With a 400 ms playout delay, phones skipped segments before their capture ended. | `uncovered-switching-400`, `short-delay:short` | Fixed |
| 23 | Failover | Phones skipped a segment when all heads lost their transmitters. | `spent-tower-budget` | Fixed |
| 24 | Failover | On a congested tower, a paused head is replaced after more than 1 s. | `congested-edge-crash` | **Open** with 200 ms segments |
| 25 | Failover | Several heads that withheld video together were replaced only after 5.5 s, at e8ade59. | `withholding-heads:basic` | Fixed |
| 26 | Playout | A phone that restarts while both edges restart skips steadily late until it reaches one: 1.57 s at first, 0.29 s at c11f2ca. | Processes | **Open** |
| 27 | Match time | It fell 44 to 100 ms behind at each restart of a majority, and this added up. | Processes | Within 100 ms in the four final runs; not traced |
| 28 | Origin | In `emulate`, uploads with a ladder of short segments delay live publication by 0.5 s, and one never finished. The harness resubmits each upload every second. | `small-clips:short` | **Open**; may be host load |
| 29 | Robustness | The stream stays at 1.6 Mbit/s while phones recover, up to 24 s after the last fault. | Processes | **Open**; recovery takes airtime by design |
| 30 | Timeline | After the restart of all servers, two phones skipped a segment about 40 ms before its capture ended. | Processes | **Open**; near the error of the time conversion |
| 31 | Timeline | A phone that resumed from a 2.2 s pause skipped 19 segments of a publisher's backlog before their publication. | Processes | Within a condition of docs/promises.md; the rule is unchanged |

### Review of replaced tests, from 6b7445c to 5c37347

| Test | Verdict |
|---|---|
| `CampaignTest` | Became weaker: two selected seeds that only had to hold. `EnvelopeTest` restored seeds 1 to 3 without any failure. Seed 1 then stopped recovering; excusing it would be weaker again. |
| `LivePlayoutTest`, `TimeRelayTest` | Had lost hard cases, which were restored, except a 330 ms round trip with a 400 ms playout delay. |
| `HeadSelectionTest`, `ScarceCandidateTest` | **Weaker:** the only working radio is now a standby's, not any member's. docs/promises.md states that as a condition. |
| `AirtimePlannerTest` | **No successor** for the property that any map yields valid turns. |
| `OriginFaultTest`, `VirtualCluster` | A restart with one replica lost needs `--disk-is-current`, and a new leader may sign a later deadline. Both are documented; the rest is stricter. |
| `HistoryCheckerTest`, `MeasurementTest` | `FailoverMeasurementTest` has each case of the latter, and a stricter clock. The scoring follows docs/results.md. |
| `StreamDemandTest`, `FalseReportTest`, `PackagerTest`, the fan page's tests | As strict. The case about hls.js's timer went with that player. |

## Mistakes of the check itself

- The probe counted only a head's repair frames after proactive frames got their own type. It showed failovers of 1.1 to
  3 s that had not happened.
- The exception in `premature-skip` was first bounded by the capture time. A restarted camera trails its schedule by up to
  a segment, so it is now bounded by the origin's silence.
- The process rules first took match time for the host's clock, and a segment's predecessor for its number minus one.
- It first demanded each recovery within 30 s, which nothing promises. With 16 phones requesting
  different segments on an overloaded host, 57 requests took longer. It now waits for all of them and
  prints the time. The wait includes up to 60 s without live video.
- A failover of 9.8 s came from pausing phones that had just stopped being heads. The recorder now waits
  for exactly five senders before a timed fault.
- The probe hashed a segment before it took the timestamp, and deadlines were applied to the warm-up.
  With cold JVMs, segment 0 is delivered up to 138 ms after its signed deadline.
- The first scenario for finding 5 passed: with a 5 ms fsync, all manifests of the backlog arrive before
  the first segment plays. It needs a slow disk and a fault during a commit.

## Repeat at e34a125

The 123 simulations ran again, unchanged: 122 pass, and `congested-edge-crash:short` has the same two late failovers.

`processes-200` ran once, at a peak load of 2.7 per core, and **failed**. No byte was wrong and nothing saved was lost, and
all five failovers took at most 780 ms. It had 14 missing and 27 late outcomes, 440 skips before publication, 1,136 reduced
segments without a fault, and match time up to 103 ms behind. None of these was traced, so the load is only a suspect.

## Encryption, backups and the new data path

No limit, workload or seed of the existing parts changed. The probe follows the new frame types, and the `match` part is new.
Each real-time part had a machine of 8 cores to itself, but its 22 JVMs and ffmpeg overload that: the peak load was 2.6 to 2.9 per core in the
first run and 3.8 to 4.3 in the last. Outcomes that are 100 to 200 ms late therefore prove little.

**No run showed a wrong byte, a lost acknowledged segment, clip or edit, a stale read, plaintext on the radio, or video for a revoked ticket
beyond its limit. The check as a whole fails.**

| Part | f3a138c2 | 0a8e0d12, the round's last change to the protocol |
|---|---|---|
| `simulate` | 115 of 123 passed. Findings 32 to 37. | **121 of 123** passed. Findings 32 and 34. |
| Processes, 2,000 ms | 81 faults; failover at most 794 ms. 2 `premature-skip`. | 92 faults; failover at most 830 ms. **15 `premature-skip`, 6 `late-outcome`, 5 `match-time`.** |
| Processes, 200 ms | 77 faults; failover at most 800 ms. 100 `missing-outcome`. | 82 faults; failover at most 848 ms. **354 `premature-skip`, 97 `missing-outcome`, 5 `late-outcome`.** |
| Whole outcomes in those two that were `reduced` | 3 % and 3 % | **68 % and 69 %** (finding 39) |
| `match` | 21 faults. 17 `match-time`. A revoked phone without a tower link played for 33 s more. | 21 faults. **98 `steady-state`, 7 `match-time`, 1 `late-outcome`.** |
| `emulate` | `small-clips:short` failed, two passed, and the result of the fourth was not read. | 3 of 4 passed. **Finding 28.** |

The 82 `short` and `ladder` simulations also ran at 5bbc20b0; 79 passed, with findings 32, 33 and 38.

| | Promise | Defect | Found by | Status |
|---|---|---|---|---|
| 28 | Origin | An upload of 30 s with a ladder is never published, and live publication lags by up to 1.3 s. Once the leader's process then stopped answering for 9 s, and the history has a segment played 0.5 s before its `published` event, with the right hash. That leader's report was probably lost. | `emulate` of `small-clips:short` | **Open**; not caused by other jobs |
| 32 | Failover | With the tower at 6 % of its declared capacity, 8 failovers take up to 6.8 s; 81c4eb3 had two, of up to 2.25 s. `motion_share` is 0.52, and the top rendition has not returned 30 s after the capacity. | `congested-edge-crash:short` | **Open**; the other two formats fail over in time |
| 33 | Playout | A phone without a tower link that restarted empty during an origin pause had no outcome for some segments. | `uncovered-switching-400:short` | Fixed; `RestartPlayoutTest` |
| 34 | Failover | One phone skips one segment of 200 ms during a failover of 0.8 s. | `spent-tower-budget:short`, then `low-battery:short` | **Open** |
| 35 | Walking | 43 outcomes were key-only in the last 16 s. | `walking-heads:short` | Passes; not traced |
| 36 | Failover | A replacement that crashed after 0.2 s was never replaced. | `spent-tower-budget:ladder` | Fixed |
| 37 | Failover | A paused head was replaced after 1,154 ms. | `slow-link-head-loss:ladder` | Fixed |
| 38 | Measurement | Six heads were lost during a handover, five started within 410 ms, and `check` reported the sixth. | `cluster-rejoin:short` | Passes, but the clock is unchanged |
| 39 | Robustness | On a roomy channel, origin outages lower the rendition to the fourth of six. It was still the third 24 s after the last fault. The controller may count the outage's skips as misses. | `match`, processes | **Open**; new since f3a138c2 |
| 40 | Match time | It ran 100 to 110 ms ahead after leader changes at a cold start, and as far behind in another run. A new leader keeps the error of its round trips. | `match`, processes | **Open**; the limit is 100 ms |
| 41 | Timeline | Phones skip segments before their publication. In the one case read, two that had just restarted did so 420 ms before the others, in an origin outage. | Processes | **Open**; the last run's cases were not traced |
| 42 | Playout | At the start of the match, some phones give no outcome for the first segments. In the first run, capture had begun 2 s before the edges started. | Processes, 200 ms | Within a condition of docs/promises.md; the rule is unchanged |

The first attempts at the process part were discarded, because by mistake two recorders shared each machine at a load of 11 per core. Two mutations of the `match` part
went undetected once each, because they chose a cut that had not been acknowledged; after that fix, all ten were detected in the last record.

### Review of the failover clock

It follows each new rule of the interface, and `FailoverClockTest` has a case for each. The checker's 1 s and 30 s, the test of
`canServe` (so heads without a receiver) and the arithmetic of `ShareTrial` are unchanged since 81c4eb3. It is looser in two
cases, and no design could meet either: more losses than candidates, and a process that has not yet reached an edge.

It is still too strict in one. A crash during a planned handover loses six heads, the edge wants five, and the sixth clock never ends (finding 38).

### Review of replaced tests, from 81c4eb3 to 0a8e0d12

| Test | Verdict |
|---|---|
| `EnvelopeTest` | **Weaker.** For a time it accepted failover and durability failures, which was undone. It requires recovery of no seed; 81c4eb3 did of three. |
| `ScarceCandidateTest` | Had stopped bounding the cycle through mute standbys, which hid a real one: a takeover per second, for ever. Both are fixed. |
| `TowerBudgetTest`, `TimeRelayTest` | Had lost the reserved slots, and the encrypted case of a 400 ms playout delay. Both were restored. |
| `HeadSelectionTest`, `EdgeFailoverTest`, `StandbyTakeoverTest` | The edge may remove a silent head up to 1 s later, because a stall no longer ends a lease. A replacement must still transmit within 1 s. The only working radio is again a member's. |
| `ReplayTest`, `SendOrderTest` | A replay no longer has a guaranteed generation, or alternates with live video. Instead the clip must arrive within 10 s, and live video must go first. |
| `SlotPlanTest` | `SlotPlannerTest` and `ClusterPartTest` replace it, and the latter restores valid turns for any map. |
| `RenditionSimulationTest` | One phone with 80 % loss may play a lower rendition. The test gained a limit on motion. |
| `InputFaultTest`, `StreamDemandTest`, `TowerMeterTest`, `DeliveryLedgerTest`, `CoordinatorTest`, the origin's tests | As strict. |

For the pages' and the commands' tests, only the deleted lines were read.

## The real-time parts on twelve cores

No rule, limit, workload or seed changed. The runs had 12 of a machine's 32 vCPUs to themselves. A process run keeps 3 to 7 of them busy,
and all 12 for 6 s while its 22 JVMs start. The printed peak load, 0.9 to 5.2 per core, also counts the jobs on the other 20.

| Part | 447f0783 | 4f440087 |
|---|---|---|
| Processes, 200 ms | Passed: 77 faults, failover at most 831 ms. 47 % of the whole outcomes were `reduced`. | Passed: 74 faults, 819 ms, 15 %. |
| Processes, 2,000 ms | Passed: 77 faults, 832 ms, 19 %. | Passed: 76 faults, 820 ms, none. |
| `match` | **98 `steady-state`** (finding 39). Passed at c4b9eeda. | Passed: 21 faults. |
| `emulate` | 4 of 4 passed; failover at most 364 ms. | 4 of 4 passed; 350 ms. |

A second run at 4f440087 of both process parts and `match` passed too, with failover at most 821 ms.

The fixes were applied together, so the runs do not show what each gains alone. The causes below are those of the commits; the records
from which they were traced, and the runs between 0a8e0d12 and the fixes, were not kept.

| | Cause | Fix | Test |
|---|---|---|---|
| 28 | The real-time driver sent the whole upload through the medium every second. The attempts starved each other and live publication. | 88a35579: the replica's process creates the upload, and repeats only a failed attempt. | `EmulationTest` |
| 39 | An outage of the origin lowered the rendition. | c4b9eeda. In `match`, 5 instead of 229 outcomes are `reduced`. | |
| 40 | A new leader kept up to 100 ms of error: from a delayed first witness, from its own asymmetric round trips, or from a client's early estimate. It ignored smaller corrections, because estimates can be ahead. | 7015692d: witnesses pass on lower bounds, whose maximum needs no threshold. | `MatchTimeTest`, `MatchClockTest` |
| 41 | Match time jumps by 10 minutes after a restart of all servers. Phones skipped 3,000 unused numbers by their old timeline, and the backlog behind them. | 994a0f99: they wait for a timeline from after the jump. | `RestartPlayoutTest` |
| 41 | A backoff of 2 s kept phones from a restarted edge for a whole playout delay, and the edge loaded its HTTP server before it listened. | 12261eac: a refused connection is retried within 0.4 s. e94c9237: the port opens about 0.7 s earlier. | `TcpTowerLinkTest`; none for the order of the start |
| 42 | A phone that learned the time during a backlog took its numbers for expired, without asking for their manifests. | 994a0f99: it waits for them until the first unexpired number is due. | `RestartPlayoutTest` |

No outcome was late in these runs. The earlier late ones came from 8 cores, which the peaks exceed; that remains an inference.

Within the promises, but weak:

- Failover takes 0.77 to 0.83 s when two heads lose only their transmitters, against at most 0.33 s for a pause or a crash.
- With 200 ms segments, the stream runs one or two renditions lower for about 25 s during the five head faults, while the returning phones recover their segments.
- In `small-clips`, 1 to 3 s of video are not whole after both edges crash for 1.5 s.

The eleven scripts that reproduce faults of 81c4eb3 in deployment, media and `plan` exit with 0 at c4b9eeda, and `scripts/rehearse` passes in 106 s. Each ran once, at the same time as the others.

## The whole check at 6be9f511

Each part ran once. The check's code, limits, workloads and seeds are those of 1f962cc0. The real-time parts ran in sequence on 12 vCPUs,
and `simulate` at the same time on 8 others; the peak load was 2.0 to 2.4 per core.

**No run showed a wrong byte, lost acknowledged data, a stale read, or a missing, late or reordered outcome. The check as a whole fails, in `simulate`.**

| Part | Result |
|---|---|
| Processes, 200 ms | Passed: 75 faults, failover at most 814 ms, 33 of 33 mutations detected. 20 % of the whole outcomes were `reduced`. |
| Processes, 2,000 ms | Passed: 71 faults, 798 ms, 32 of 32, none `reduced`. |
| `match` | Passed: 21 faults, 10 of 10 mutations detected. |
| `emulate` | 4 of 4 passed; failover at most 376 ms. |
| `simulate` | **118 of 123** passed. Findings 32 and 34 no longer occur; `congested-edge-crash:short` fails over in 458 ms. |

| | Promise | Defect | Found by | Status at 6be9f511 |
|---|---|---|---|---|
| 43 | Failover | When all heads of a block withhold video, their replacement takes 6.0 s; the limit is 2 s. | `withholding-heads`, all three formats; `basic` is in CI's slice | **Open**; passed at 0a8e0d12 |
| 44 | Walking | 217 `steady-state` violations: phones still lack moving video at the end of the run, and `motion_share` is 0.79. | `walking-heads:basic`; the formats with a ladder pass | **Open**; passed at 0a8e0d12; not traced |
| 38 | Measurement | The crash hits a handover, so six heads are lost. Five start within 382 ms of the phones' return and every outcome is `full`, but `check` reports the sixth. | `cluster-rejoin:basic` | **Open**; the independent rules pass |

### Review of tests and scoring, from 1f962cc0 to 6be9f511

| Change | Verdict |
|---|---|
| The failover clock, 678db306 | It stops in more cases, but in none of them can live video reach a head, so it follows the rule. With followers, a cut from only the leader keeps it running. The independent checker ignores it. |
| Outputs end at a crash, 88a35579 | As strict for a running phone, because the filter uses each output's own time. The outputs of a phone that survived its kill would now be discarded unnoticed. |
| `RateControlTest` | **Was weaker.** The minimum contention of 10 % is intended, but zero was required only at half the former delivery. Restored; passes. |
| `RunBudgetTest`, `PlanCommandTest` | **Were weaker.** The small ground had 12 blocks instead of 15, the arena's sample had no test, and no unselected width was compared with its report. Restored; all pass. |
| `scripts/test-hwsim` | Stricter in three phones without the tower, and in the proof of their cut. **Weaker** in that the segments just after the cut are unscored, and in one head instead of two. Not restored. |
| A venue file's downloader limit, ccd9214a | **Weaker for samples.** A sector of 100 sampled phones has the limit of its 1,000 seats, 200, so it cannot collapse and every phone may top up. No committed scenario sets the limit. |
| The planner, 56be0281 | **Weaker.** The stream starts 2 s after the phones, and accuracy is claimed only for the selected width. The answer for 100,000 seats rests on a sample of 10 %, which was not compared with every seat. |
| The edge benchmark, 1a3e8a69 | **Weaker.** Its p99 excludes optional stripes, which have their own, so it is not comparable with earlier figures. |
| `WalkingTest`, `TopUpTest` | Only new cases. |
| `DirectDownloadsTest`, `ReplayQueueTest`, `ShareCutterTest`, `TowerMeterTest`, `TowerSearchTest`, `LostSubstituteTest`, the wire formats' tests | As strict. |

## Review of changed tests, from 6be9f511 to 03d91a99

The mutations and the old tests ran at dcddc279. The later commits change tests only by adding cases.

| Change | Verdict |
|---|---|
| `MatchDayTest`, 18caa398 | A valid replacement: looser on motion, but it detects more (below). **Its limit of 0.9 is fitted:** correct code exceeds it on two of nine new seeds. The count's limit holds on all nine. |
| `RenditionSimulationTest`, d0ce6d68 | As strict on the edges, and looser in one valid case: a fallback in segments 6 to 9 now counts as a skip, where it failed the test. Both versions pass. With the fault at 13.1 s, both fail if one block gets another rendition of segment 12, or the lowest of segment 7, or if the rendition never falls. |
| `DownloaderBudgetTest` | **Was weaker.** The earlier release is intended, but no case bounded it after slow round trips: all passed with `MAX_CREDIT_US` at 1 s. A new case with the old inputs fails on that mutation. |
| `WalkingTest` | **Was weaker.** All cases had moved from one sector to two. The 11 old cases pass unchanged, and the class now runs both layouts. |
| `EnvelopeTest` | Unchanged, as are the campaign, the scenarios and this check. It still requires recovery of no seed. |
| `scripts/test-hwsim` | Stricter: both heads must send, and scoring starts at the cut. The warm-up is 15 segments instead of 11, all before the cut. Read, not run. |
| The edge benchmark | Restored: p50, p99 and the maximum cover all stripes. `input` still excludes optional ones. Read, not run. |
| The planner's samples | Stricter: top-ups are weighted, heads are unscored, and tower figures need every seat. They still miss the target of 10 % ([figures](venue-planner.md#weighted-samples)). `SampleFilter` lacks the edge's earlier release of a slot. The comparisons were not repeated. |
| `RunBudgetTest`, `PlanCommandTest` | As strict. The deleted case required half of the seats for the tower search; a new one requires all. The minimum sample rose from 4 to 10. |
| `MessageBatcherTest`, `GenerationCutterTest`, `CoordinatorTest`, the fixtures | As strict. The other tests only gained cases. |

`MatchDayTest` with mutations of `SampleFilter`, on its own seed 1 and on 7,001 to 7,009:

| Mutation | `motion_share` | Members with top-ups | Old test: seed 1, failures of 10 | New test |
|---|---|---|---|---|
| None | 0.49 to 0.91 | 2 to 3 | **Fails**, 7 | Passes, 2 |
| No filter | 0.98 to 1 | 15 to 22 | Fails, 10 | Fails, 10 |
| No slot limit | 0.14 to 1 | 12 to 15 | **Passes**, 6 | Fails, 10 |
| Twice the slots | 0.53 to 0.90 | 4 to 5 | **Passes**, 2 | Fails, 8 |
| No top-ups | 0.15 to 0.91 | 0 | **Passes**, 6 | Fails, 10 |
| Unweighted bytes | 0.49 to 0.91 | 2 to 3 | Fails, 7 | Passes, 2 |
| All delivery reports pass | 0.58 to 0.93 | 2 to 3 | Fails, 7 | Passes, 1 |

Neither version distinguishes the last two from correct code; `SampleFilterTest` has a case for each.

## The whole check at 03d91a99

The real-time parts passed, and `simulate` passed **119 of 123** ([results and gaps](promise-check-03d91a99.md)). This table supersedes the states above.

| Finding | Status at 03d91a99 |
|---|---|
| 32 | **Open again**, in all three formats of `congested-edge-crash`: one failover of 3.5 s, and four heads never replaced. |
| 34 | **Open again**: two phones skip one segment each in `low-battery:short`. |
| 38 | Fixed by ea7a05d2, in [the edge, not the clock](failover-clock.md#more-losses-than-leases). The scenario no longer loses six heads; `LostSubstituteTest`. |
| 43 | Fixed: at most 1,451 ms. |
| 44 | Fixed: no `steady-state` violation, and `motion_share` is 0.91. |

## Not checked

- No scenario of this check has a radio without signal strengths or rate control, or an origin of one replica.
- Flooding the edge and leaked signing keys, from the threat model.
- With real processes, the reference hash is the one that `publish` prints. The camera's own bytes are
  the reference only in the scenarios. `continuity` cannot see a loss just before a camera restart.
- The lower renditions' reference is the first replica's manifest.
- SIGKILL keeps unsynced writes. Power loss occurs only in the scenarios.
- Histories and `tower_collapses` still come from the harness. Tower, airtime and battery figures cannot
  be recomputed from a history.
- Scenarios have no revocations or backups, and the `match` part has only 2,000 ms segments.
- Fans' live feeds, the fan page, and more than 270 phones. Fans' cuts and uploads were checked once, at 15f7e9d.
- Real-time rules need an idle host. At a load of 4 to 5 per core, 41 of about 1,300 outcomes were 103 to
  350 ms late. The check prints the peak load and still fails on such a run.
