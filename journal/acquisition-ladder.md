# One acquisition ladder

## Problem

Feedback, record requests, checksum requests, replay requests and three kinds of direct download each had their own
timeouts, 69 constants in all. Their base, the symbol gap, came from the number of blocks within 45 m on the map, and
13 sites switched behaviour above 16 such blocks. shadowed-dense.json, with 17, got 0.82 where 16 blocks got 0.998.
Direct downloads started at most 800 ms before the deadline, whatever the round trip.

## Design

`Ladder` times every step from what `Locality` and the edge link measure; [the protocol](../docs/protocol.md#feedback-and-repair)
lists both. The figures below are single runs on seed 1 unless stated. The scheduler and the leases were being rewritten
at the same time, so only rows of one table share a commit. The bowls have 12 to 20 phones per block and `--payload count`.

## Each change by itself

**Backoff window and gap.** `wait_p99_ms`:

| Variant | cluster | cluster, 200 ms segments |
|---|---|---|
| Window of one repair timeout; gap of three mean spacings | 227 | 259 |
| Window of one gap | 226 | 250 |
| And a gap of two mean spacings (kept) | 202 | 247 |

**Reports for queued video.** In the bowl with 200 ms segments, the first ladder was bistable: p99 was 588 ms in one run
and 1,106 to 1,218 ms in six others. I blamed the request power, and was wrong. Counters showed that 76 % of all reports
were for generations of which nothing had arrived. The small key generation of each segment overtakes the queue, which
phones took as proof that the heads had moved on. The repair then lengthened the queue. A mostly missing generation now
waits while proactive frames of earlier ones are heard.

| arena, 200 ms segments | Feedback frames | Repair frames | Wait p50 / p99, ms |
|---|---|---|---|
| Before, request power for 30 blocks | 40,680 | 45,000 | 725 / 1,174 |
| After, for 24 blocks | 2,962 | 27,000 | 336 / 695 |
| After, for 8 blocks (kept) | 3,684 | 21,000 | 282 / 628 |

**Request power.** In arena-20mhz.json, reaching 8, 12, 24 and all blocks gave a `motion_share` of 0.980, 0.979, 0.967 and
0.969, over two commits. Distant heads repair with frames that seldom arrive. match-day.json gave 0.95 to 0.997 without a
trend, because the runs chose different renditions.

**A share of the repair per head**, 1.6 divided by the heads in range, changed nothing measurable (cluster: p99 227 ms with
it and 246 without; bowl: 0.969 and 0.964), because it rounds up to one frame. It was removed.

**Member relays.** shadowed-members.json, mean `full_share` of seeds 1 to 4. The channel is nearly full there.

| Variant, against the first row of its group | `full_share` |
|---|---|
| First ladder | 0.9940 |
| A relay withdraws an offer that a near member has made (kept) | 0.9954 |
| Relays take a busy channel without pauses (see the forged requests below) | 0.9962 |
| Seven unanswered requests before a relay is replaced, not four | 0.9932 |
| Heads ignore requests for offers | 0.9970 |
| *Both kept changes; heads answer every request for offers* | 0.9922 |
| Heads answer from the second stall | 0.9933 |
| From the fourth (kept: heads may be the only holders) | 0.9976 |
| *That variant; a relayed phone asks for offers at once* | 0.9972 |
| It waits 250 ms for an unasked offer | 0.9973 |
| 500 ms (kept; 40 % fewer reports) | 0.9993 |

Without signal strength, a relay first raised its rate until requests stalled. Stalls mostly come from congestion, so it
stayed at 18 Mbit/s: shadowed-dense.json got 0.89. Comparing the fall of a deficit with the frames sent for it, from a start
at 36 Mbit/s, gave 0.99; the scheduler changed between those runs. Targets of 45, 55 and 65 % delivery were within the noise.
shadowed-members.json without signal strength stays at 0.5 to 0.7, because its heads send at 18 Mbit/s and fill 65 % of the air.

**Saved segments.** The old rule asked the tower after 2.5 s without any new symbol, so a trickle kept a recovery on the
radio for ever. The rule is now a schedule: slower than playback is late. This also removed the bookkeeping that told
useful symbols from redundant ones.

**Slow downlinks.** In envelope seed 1071, with downlinks of 1 Mbit/s, heads' own downloads and top-ups that could not arrive
delayed the stripes: 1,525 were withheld, and nothing moved. With the measured downlink rate, and no downloads for a head
whose link has a queue, the quiet phase reached 0.93. A load correction in the scheduler landed between these runs.

**Repair near capacity.** The stand with 8 Mbit/s in 200 ms segments and 40 phones per block, seeds 2 to 4:

| Variant | Lowest `full_share` | Repair frames | Wait p99, ms |
|---|---|---|---|
| Before | 0.987 | 7,000-9,000 | 667 to over 2,000 |
| Heads hold repair while other heads' quotas are on the air | 0.9996 | 6,000-8,000 | 706-1,385 |
| And hold recoded frames while their rank grew within a quarter gap (kept) | 1 | 6,000 | 682-713 |
| Within half a gap | 1 | 6,000 | 692-744 |
| And only a sample of the busy heads answers | 1 | 5,000-6,000 | 720-731 |

The sample gained too little for its code; by itself it changed nothing on seed 1. On the cluster, the kept variant sends a
quarter fewer reports and repair frames, and its median wait is 7 ms longer.

**The gap after a handover.** A new head recodes generations that have long ended, a few frames per turn. Those intervals
raised the measured gap from 40 to 150 ms, and the cluster's p99 wait to 300-350 ms. I first suspected the holds above;
removing either changed nothing. Sampling only incomplete generations gave 189 and 190 ms. Sampling complete ones too, until they
fall silent, gave 210 and 211 ms, and 874 instead of 715 ms in the bowl, though across a scheduler change.

**A slow tower.** At 400 ms each way, the last moment to ask came 150 ms after a segment's record, so phones downloaded what
the radio was about to deliver: 1.4 tower copies. Giving the radio a quarter of the playout delay first gave 1.07.

**Early key layers.** In the promise check's spent-tower-budget, three phones skipped a segment while the heads' transmitters
were cut. Asking the edge for a key layer after four stalls, before the manifest exists, made every segment full.

**Forged requests.** One forger names members in four blocks of ten phones, with 1.6 Mbit/s on a 6 Mbit/s radio. A member
cannot tell it from a hidden phone, so its share of the airtime beside heads is a trade-off:

| Share | `full_share` under attack, seeds 1 and 2 | shadowed-members, seed 3, its hardest |
|---|---|---|
| Half | 0.74, 0.71 | 0.996 |
| A quarter (kept) | 0.77, 0.88 | 0.995 |
| An eighth | 0.95, 0.86 | 0.985 |

## Not kept: members while heads are busy

Asking members after one stall, without waiting for idle heads, helps where few heads are audible and the air between their
turns is free. In a filled bowl it is the broadcast storm. A budget, which allows the step only while members send less than
a share of the frames heard, gained too unevenly to risk that.

| Quiet-phase `motion_share` | Kept rule | No budget | Budget of 8 % |
|---|---|---|---|
| Envelope seed 1003 | 0.894 | 0.974 | 0.900 |
| 1015 | 0.912 | 0.996 | 0.970 |
| 1044 | 0.981 | 0.990 | 0.981 |
| 1054 | 0.956 (0.985 at the last column's commit) | 0.992 | 0.978 |
| 1025 | 0.886 | 0.818 | |
| arena-20mhz, 40 phones per block: `played_mbps`, collisions | 2.46, 0.30 | 1.36, 0.51 | |

The schedule should rather give such clusters the turns that they cannot hear.

## Left open

- The files hold 49 constants, and are a fifth longer than those that they replace.
- In the bowl near capacity, `motion_share` depends on the rendition: it was 1 at 2.5 Mbit/s and 0.96 to 0.98 at 2.9. Top-ups
  reach about 3 % of the phone-segments before the downloader slots run out.
- Of the first 74 to finish among the unseen envelope seeds 7001 to 7084, 48 recover. None collapses the tower or breaks
  integrity or playout. Six leave a request unserved (7004, 7007, 7033, 7039, 7051, 7080), three of them against the
  durability promise (7004, 7033, 7080). They have not been traced.
