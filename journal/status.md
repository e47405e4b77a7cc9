# Status

## Bugs since a869f147

Each bug has a file in [bugs/](bugs/). "Script" is the independent test's reproduction. On 93c22d68, the 56 scripts of uploads, cameras, phones and the operator's tools ran once each, and all but the slate's exit with 0; so do five of the radio's, in simulation. The others, and those of new finds, ran once after their fix. The host was busy throughout.

| Area | Fixed | Tried in vain, or in part | Not reached |
|---|---|---|---|
| Uploads | All 14 scripts exit with 0; the page's three faults; four finds of the fixes' test. The leader decides, and the fault campaign covers an upload's life. 300 fans with 1 s videos were all published through a crash and a rolling restart. | A job that ends its JVM can still end two replicas. | Equal sizes under one key; the three eased tests |
| Fans' cameras | Seven new finds, two of which lost or leaked video. Three finds of the fixes' test. | The two fixes of disk space have only their scripts. | |
| Cameras, spools, moments | 24 of 25 scripts; eight finds of the fixes' test; a property test at every segment duration | A slate before the first video; the exact count of lost frames. Bad edit lists are refused, not followed. | Moments after a restart of all origins; the known issues' rows on RTSP and SRT |
| Access and the operator's tools | All scripts; a property test of seat lists; kills at each change of a directory; restores repeat later restrictions; five new finds, and most of the 15 of the fixes' tests | A planned seat of a869f147 with a section and a block; 81c4eb3's ended cameras | Passwords in command lines; `Restart=on-failure` still repeats a file that fails |
| Phones, pages, the report | All scripts; five new finds and five of the fixes' test; Android's three | P11, P12 and P20 in part | P16 to P19; a wait without a tower link |
| Servers | The lagging follower, inodes, the edge's memory and report ids, exceptions in planning, scrubbing. An empty follower copied 3 hours of 16 streams in 601 s. | `clip-listings-depose-leader` exits with 0, but three quarters of its requests get 503. | `congested-path-never-recovers`, the enrolment, and two phones with one ticket: they go with the control traffic |
| The radio | Both collapses of the tower, both stuck states, the checker's verdict. The fix of the collapse first made [cut heads hold their permits](bugs/bug-cut-heads-hold-permits.md); its repair was only simulated. | A camera's backlog: 45 of 950 outcomes freeze, against 405 of 960. Seeds 3100032 and 3100056. | Seeds 3100014, 3100031 and 3100057; the other rows on failover, playout and forged frames; the campaigns of 300 and 250 seeds; every whole bowl |

| Worse than a869f147 | Figure |
|---|---|
| [A camera's cut of 3 s](bugs/bug-short-delays-count-as-backlog.md), its own viewers' motion | 0.79 to 0.91, against 0.98 to 1.00 |
| An edge's pauses of 1 s with two cameras, motion | 0.85 to 0.90, against 0.94 to 0.98 |
| Tower stalls beside an overloaded radio, motion | 0.79 to 0.82, against 0.84 to 0.85, at 4 to 18 % more tower load |
| [Random venues](radio-fixes-cost.md) | 3100014: 2.17 against 2.43 Mbit/s. 3100032: motion 0.918 against 0.938, at twice the bitrate |
| A planned seat of a869f147 with a section and a block | Refused under its full name until its list is issued again |
| A camera that connects while a live backup plays | Its first 2 to 4 s are discarded, and `publish` exits with 2 |
| A corrupt recording of a fan's camera | It ends after 98 s instead of 1 s, and not while a replica is down |
| Two synthetic edit lists without effect | [Refused](bugs/bug-edit-list-check-refuses-inert-edits.md) |
| A silent fan's camera | It ends after 20 s instead of 15, so that the page's outage of 15 s fits. |
| Scoring | A second reader found two rules slightly looser: a trial that a reappointment cuts short passes on its share so far, and a jump of numbers is accepted after all clients have restarted during an outage. |

Not measured: `benchmarks/run restart` (a pairing ended at its timeout of 130 s, which was too short; on a loaded host, restarts took 18 to 25 s without a baseline), `moment`, `fan-rush`, `crowd`, and `promise-check/run` beyond `slice`.
The reproductions of earlier rounds were not rerun. `DownloaderBudgetTest.shouldKeepPermitOfSilentHeadThatStillRuns` was added and then replaced after a869f147. A second reader found the replacement less strict: no test now asserts when the permit of a head that is assumed cut expires. No assertion of a869f147 in that class is weaker. Many open rows of the known issues still lack an expected-to-fail test.

The tables below are those of a869f147, with each open target and its latest figure. Radio figures are emulated, with the [shared checksum](long-frames.md), and with the default payload unless stated.
"Final" is the protocol of 0f14f857. [Benchmarks](../docs/benchmarks.md) has all its figures, and [the comparison](release-comparison.md) those of da272c7e.

## The main job

| Scenario | Run | Figure | Target | Latest | Met |
|---|---|---|---|---|---|
| cameras-stand | Final, three unseen seeds | Every cell of its table | 3.5 Mbit/s | 3.72 to 3.81; da272c7e 1.06 to 1.74 | Yes |
| goal-stand | The same | Every cell of its table | 3.35; clips 3.3 | 3.67 to 3.69; 3.58 to 3.67. da272c7e 1.19 to 1.47; 0.47 to 1.16 | Yes |
| match-day, 200 ms | The same | `played_mbps` | 3.1 | 3.08, 3.19, 3.06; da272c7e 2.04 to 2.29 | On one seed |
| | | Motion; worst cluster; wait p99; copies | 0.999; 0.99; 1,300; 0.6 | 0.9999; 0.998; 1,133; 0.27 at worst | Yes |
| | | Wait p50, ms | 400 | 426 to 452; da272c7e 340 to 411 | No; worse |
| Random goals | Eight unseen seeds, before the last fix | Share of the ideal: median; lowest | 85 %; 60 % | 90 %; 69 % | Yes |
| | | Seeds with motion 0.998; with clips within 2 s | All | 4; 6 | No |
| goal-bowl | Whole, one run before [the reserve](bowl-headroom.md), `--payload count` | Mbit/s; motion; wait p99; clip start | 2.2; 0.999; 1,200; 1,500 | 2.58; 0.993; 1,849; 2,650 | The bitrate |
| | A wedge, two seeds, with the reserve | | | 2.75; 0.9996 to 0.9999; 901 to 1,377; 193 to 346 | Only a wedge |
| goal-stadium, 98,845 phones | Whole, one run before the reserve | Mbit/s; motion; worst cluster; wait p99 | 1.65; 0.999; 0.98; 1,200 | 1.44; 0.992; 0.83; 1,854 | No |
| | A wedge, one seed, with the reserve and a fixed rate | Mbit/s; motion; wait p99 | | 1.57; 0.9998; 1,261 | No |
| arena-20mhz | Seconds 10 to 14 of one run | `played_mbps` | 3.1 | 2.40; it reaches 3.2 at 13 s. 2.76 before the strength survey | No; worse |
| match day at 80 MHz | A wedge, 22 s, an earlier commit | `played_mbps` | 6 in full | 4.0 | No |
| match day with 4 Mbit/s | A ring, one seed | Mbit/s; motion | 4 in full | 3.64; 0.9988 | No |
| "No worse than the release" | [Three seeds](release-comparison.md#small-venues) | half-time, radio-blackout, radio-overload, starved-tower | | They play less | No |

The release with only its cameras ranked by audience plays 3.3 to 3.5 Mbit/s on the stands, without the shared checksum. So most of their gain in bitrate is that ranking; the rest of the design gives motion, replays and a lighter tower.

Not run on the final protocol: the whole stadium, arena, and 100 paired campaign seeds. Rate control, striping and admission grew instead of shrinking. Reports are not aggregated, and there are still four estimates of the downlink.

## Failover

| Figure | Target | Latest | Met |
|---|---|---|---|
| [Unseen small seeds](roster.md#unseen-seeds-at-9013a67c) without a late failover, shortened, `--payload count` | 294 of 300 | 170 of 172 | The share, on a smaller sample |
| Late by detection; by supply, with six older seeds | 0 | 5; 1 | No |
| False takeovers in those seeds | A fifth of the leases' | 157, no fewer than at 9013a67c | No |
| Match day, final: late failovers; median, ms; false takeovers | 0; 450; 20 | 0; 377 to 383; 13 to 22. da272c7e: 2; 580 to 595; 102 to 149 | But for one seed's 22 |
| Three of five heads lost, 20 seeds, both formats, 30 phones | No skip | None in 160 runs | Yes |
| Recovery in sparse bowls | 30 s | 26 s on seed 970011, 33 s on 970006, and over 34 s on 510678 | No |
| Lines | 2,800 | About 4,830 | No |

## The simulator

| Figure | Target | Latest | Met |
|---|---|---|---|
| match-day against da272c7e: CPU; wall time | A third | 0.51; 0.50 | No |
| cameras-stand, CPU | Half | 0.60, at 2.8 times the bitrate | No |
| A member's receive path against da272c7e | Half | 0.64 to 0.74 % of a core, against 0.56 to 0.71 | No |
| Wake-ups a second; their delay | 200; 10 ms | 172; p99 8.0, at most 11.8 | The count |
| goal-stadium in 48 GB | 30 minutes | 19 minutes on 23 threads, one run of an earlier commit | Yes |
| goal-bowl; `plan` for 100,000 seats; 40 campaign seeds | 10 minutes; 600 s; half | Not timed | Unknown |

## Servers

Only the first two rows have run since [the admission of handshakes](enrolment-admission.md).

| Benchmark | Target | Latest | Met |
|---|---|---|---|
| `crowd 6000` on five cores, two runs | Enrolment without oscillation | 20 and 40 s, no later move. Before: never, with about 3,000 moves | Yes |
| `crowd 60000` on 32 saturated vCPUs, [one run](enrolment-admission.md#60000-phones-on-32-cores) | Enrolment 60 s; p99 20 ms | 34,499 phones without an edge after 81 s; 5.2 s. An earlier commit enrolled them in 84 s on a faster machine, so a regression is not excluded. | No |
| `crowd`, 100,000 on [15 machines](crowd-on-hosts.md), three runs | p99 20 ms; 24 cores; enrolment 60 s | 1.6 to 5.6 s; 28 to 33; 160 s or never. Nothing was lost. | No |
| `crowd 40000`, three runs | p99 20 ms | 20.5 to 26; 11 to 12 cores | No |
| `crowd-faults 40000` | One move per fault, no gap of 1 s | Up to 3 moves, 1,059 ms. With 3,000 phones on the final code: 3 moves, 899 ms | No |
| `fan-rush`, one run | 40,000 cuts, p99 500 ms, no move | All saved, 233 ms, 316 moves | But for the moves |
| `fan-out`, one run | 200 edges, lag p99 100 ms | 2.9 s, at a seventh of the stated traffic, which the benchmark has since restored | No |
| `uploads` | Previews within 60 s | 45 and 73 s | One of two runs |
| `restart` | 10 s | 6.3 to 11.7 s | Three of six runs |

## The picture

[One run per clip](picture-per-bit.md#result), by SSIM and PSNR, without football footage. Two of the four clips share a scene with the tuning.

| Figure | Target | Now | Met |
|---|---|---|---|
| Mbit/s for the former 2.4 | 1.6 | 1.1 to 1.65 on smooth clips, 2.1 to 2.4 on detailed ones | No |
| For the former 0.8 | 0.53 | 0.48 to 0.68 | No |
| The top rendition; four cores | Better; no worse | But for a fast pan, 0.2 and 0.35 dB worse | No |
| Delay | No slower | 11 to 16 ms slower until saved; not measured on the screen | No |

## Bugs, features and code

| Area | Done | Open |
|---|---|---|
| Lost video and wrong answers | Sound on a busy host, the last captions and splices of MPEG-PS are fixed. 13 of the 15 scripts of the listed bugs exit with 0; the other two have outdated checks, and pass once those are corrected. | Losses that leave a valid recording and an overloaded publisher's SRT sender are [known issues](../docs/known-issues.md). `scripts/test-hwsim` has not run to its end since the long frames. |
| Promise check | [No wrong byte or lost acknowledged data](promise-check-traced.md). It found late outcomes behind a cached clip and early acknowledgements, both fixed. | `promise-check/run` **fails**. 1,000 phones do not run in real time on 32 vCPUs. The rule `premature-skip` became looser, within the manual's conditions. |
| Tests | Each limit that was widened since da272c7e has a strict test or [a reason](test-review.md). | Three tests of uploads have longer timeouts or a looser rate limit. The send window's last fix has only a pinned seed. Envelope seeds 294 and 297 are sensitive to timing. `RandomFaultRun` leaves out a cut during a stall. `LivePageTest` failed once on an overloaded host. |
| Venue features | All were tried on a running cluster. The report of three hours takes 5.2 to 7.2 s. | The first moment took 211 to 344 ms on a loaded host, instead of 200. No container or Android device has run. |
| Code and manual | The modules, the glossary and the benchmarks of one commit | `replayShare` remains for recovery and late clips. |

## What stands in the way

1. **A server fault on a full channel** freezes random venues: a slow tower during an edge's outage, or a playout delay of 1 s ([causes](faults-at-a-goal.md#open)).
2. **A bowl's slow start** costs match day its 3.1 Mbit/s on some seeds, and the 20 MHz bowl more. 190 ms of its median wait are not traced ([ledger](bowl-ledger.md)).
3. **Capacity returns slowly after a failure,** which is the likely reason why four small venues play less than in the release.
4. **An enrolment on a saturated host** still fails at 60,000 phones, and an edge's CPU per session fell only by a tenth to a fifth. Control messages are not batched further.
5. **The real-time medium** has one thread for its channel.
