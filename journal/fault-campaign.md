# The random fault campaign

## Problem

The bundled scenarios use clusters of 100, one stream and mostly one fault at a time. They cannot show
what happens when faults overlap, clusters are tiny or neighbours watch different streams.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| A seed generates an ordinary scenario file | Injecting faults inside the driver | A failure can be edited, and rerun by either driver. |
| Log-uniform cluster sizes from 1 to 250 | Uniform | Uniform gives 3 % clusters of up to 8 phones, log-uniform 39 %. Most failover defects were there. |
| Load within the channel's capacity | Any load | Otherwise the quiet phase could not demand full quality. |
| Every phone decodes real bytes | Coefficient vectors only | Tried for speed and removed: without hashes the integrity checker fails every seed. |
| At most one replica is wiped per run | Any | Losing two disks may legitimately lose data. |

## Runs

| Commit | Seeds | Passed |
|---|---|---|
| d4605fb | the first 155 to finish of 1 to 200 | 143 |
| edab875 | the first 102 to finish of 201 to 400 | 91 |
| df90f29 | the 23 that had failed above | 18 |
| df90f29 | the first 107 to finish from 401 | 105 |
| 3f0b5d1 | 715 to 1000 | 283 of 286 |
| 3f0b5d1 | the 15 that had failed while seeds 1 to 714 ran on successive commits | 10 |

No run broke integrity or durability. A seed that passes after a change does not prove its defect fixed,
because any change to the protocol also changes which phones a fault selects. Seed 61 showed a late
play in an early run, then hid it; the same symptom returned with seed 202.

## What it found

| Seeds | Symptom | Cause |
|---|---|---|
| 202, 231 | A segment played up to 4.3 s after its deadline | A restarted phone without a tower round trip took an old signed manifest for the current time. |
| 247, 300 | Failover of up to 4.5 s after `cut radio_tx` | Late copies of frames counted as proof that the head still transmits. |
| 10, 35, 67, 102, 104, 208, 275 | Failover of 1.0 to 1.2 s | The only candidates had just restarted or reconnected; enrolment had up to 1 s of jitter. |
| 40, 222 | A stream with few viewers stayed key-only; seed 40 needed no fault | Each cluster sent only its share, expecting the rest from neighbours that did not watch the stream. |
| 40 | A clip never completed | Phones stayed 2 of 237 symbols short after 830 to 1,102 frames, which still counted as progress, so none asked the edge. |
| 61 | 8 Mbit/s on the tower after the feed had ended | A failed head's work was resent with a new timestamp, overloaded its replacement, and never expired. |
| 268 | The tower collapsed after its capacity dropped | The edges replaced lagging heads 190 times, and each replacement was another downloader. |
| 53, 87 | Failover of up to 4.4 s | Without another candidate, an accused head was removed and reappointed 35 to 42 times. It now stays until a replacement exists. |
| 276, 459 | Failover of 1.4 and 2.4 s | The replacement was a forger, which started only when it stopped forging. A member with a false head claim is now the last resort. |
| 80, 404 | Failover of 1.7 and 1.1 s | Each appointment of a phone with a broken radio cost another 520 ms. See the radio check in head-selection.md. |
| 404 | Failover of 1.1 s, later | A deaf head left in a planned handover just before its timeout, had no penalty, and was reappointed. |
| 337 | Failover of 1.2 s | Dead standbys took the last downloader slots. Polling them first near the limit gave 236 ms. |

The causes come from histories, counters and the code. The late-frame cause was isolated by an
experiment. Each of the last five rows has a test that fails when its fix is disabled.

## Known misses at 3f0b5d1

| Seeds | Symptom | Reason |
|---|---|---|
| 67, 349 | Failover of 1.6 to 4.3 s | The only phones left are below their battery limit. The protocol respects the limit; the failover clock runs for any phone with a working radio and tower link. |
| 459, on some commits | Failover of 2.4 s | The only phone left is a forger that withholds all video. No protocol can replace the head. |
| 336, 611, 707, 899, 919, 973; 324 and 631 on some commits | `full_share` of 0.49 to 0.96 after the faults; 336 also leaves 4 requests pending | **Open defect.** |

The failover clock was deliberately left as specified.

All eight seeds of the last row have two discs 32 to 88 m apart, and in seven some phones walk from one
to the other. In seed 324 the walkers ended 69 m from every head: the heads stayed at 24 Mbit/s with
about 6 % mean airtime, because a phone that heads do not cover has no say in their rate, and the edge
refused 188 direct downloads. The others were not traced to a cause. I suspected the move between two
sectors, but four of them degraded with one sector too. Untried: letting uncovered phones lower the
rate while airtime is spare, and measuring a cluster's coverage instead of planning it.

## Wrong guesses and errors of the campaign itself

- **Slow failover after a radio cut was first blamed on too few witnesses.** `--shrink` reduced seed 247
  from eight events and two clips to one event, which left only the settings as suspects. On six seeds,
  failover then took 588 to 599 ms with `late_share` 0, and 581 to 4,012 ms with 0.02. Shrinking costs
  one run per event and clip, so it is off by default.
- **Outcomes alone miss runaway load.** An early run of seed 6 held the tower at 30 to 66 Mbit/s for the
  rest of the run, with few lost segments. That prompted the check for an idle last second, which by
  itself caught seed 61 at a `full_share` of 1.
- **Seed 273 was a false alarm.** A head that was cut from the tower missed its removal, was hit by a
  second fault and counted as lost again. A head now leaves one vacancy until it has started anew.
- **Seed 285 was a false alarm.** Requiring `clip_complete_share` = 1 blamed the protocol for requests of
  phones that had crashed permanently. The campaign now uses `pending_request_count`.
- **The generator drew five replicas,** which the origin does not support. The scenario parser now
  refuses that value by name.
- **Seed 87 was read as honest heads removed in a chain.** Ending the reappointment loop alone fixed it.

## Independent review of the two relaxed checks

- **Seed 273: the old check was wrong, and the new one was too lenient.** One term leaves one vacancy.
  But the exemption never expired, so it covered a loss in a later term, and one pending loss excused
  any number of unstarted heads. It now ends 1 s after the phone's fault, and each pending loss excuses
  one head per fault.
- **Seed 285: the old check was wrong, and the new one is stricter.** It exempts only phones that are
  still crashed at the end, and it also covers recovery of live segments. A new test shows that a
  restarted phone's request still counts.

## Seeds 1 to 1,000 at 58f44ab: 991 pass

No seed broke integrity, durability or playout.

| Seeds | Failure | Cause |
|---|---|---|
| 67, 349 | Failover of 1.7 and 4.2 s | Only phones with a low battery are left, and they decline duty. |
| 196 | Tower collapse, at 29 downloaders against 28.8 | An edge crashed while the sector ran at 8 Mbit/s. Not traced. |
| 611, 707, 899, 973 | `full_share` of 0.77 to 0.99 in the quiet phase | Two distant blocks. Probably phones that walked far from both centres. |
| 918, 977 | The channel is still busy at the end; 918 has six requests pending | Not traced. |

## From 991 to 1,000, and unseen seeds

Fixing only the first 1,000 seeds would have fitted the protocol to them, so most rounds also ran new ones.

| State | Seeds 1 to 1,000 | Unseen seeds | Failed |
|---|---|---|---|
| e5569f2 | 7 of the 9 above still fail | 1,001 to 3,016 | 37 (1.8 %) |
| Just before 6792811 | 998 | 3,017 to 4,000 | 5 |
| Before 88da16e | 1,000 | 4,001 to 6,000 | 17 |
| With the path-loss plans | 999 | 6,001 to 6,600 | 2 |
| df63f7d | 1,000 | 7,001 to 8,000 | 4 |
| 2220e8e | 1,000 | 8,001 to 9,000 | 6 (0.6 %) |

The unseen seeds showed what the first 1,000 never had: seven with a playout violation, and four with a segment that
was never recovered. See [playout deadlines](playout-deadlines.md), [scarce candidates](scarce-candidates.md) and
[walking](walking.md) for most causes. The others:

| Seeds | Cause | Change |
|---|---|---|
| 1187, 2126 | A head lacked under half of a generation, so it sent no replay request, but over 60 symbols, so its direct download was refused. | A stalled generation is requested whatever its deficit. |
| 7282 | The same stall. Useless repair from partial holders counted as progress and defeated that fix. | Only a higher rank counts after 7.5 s. |
| 196 | A restarted edge took its whole downloader share while the backup still used half. | Every new cluster starts with half. |
| 353 | One stray phone gave the backup edge a second block's share. | The share grows with the enrolled phones. |
| 3812 | Heads repaired after the feed had ended, with no feedback on the air; probably for late copies of it. | Heads answer each frame once. |

Still failing when last run, besides those in the linked entries:

| Seeds | Failure |
|---|---|
| 7339, 7995, 8071, 8217, 8266, 8339 | Failover of 1.0 to 1.4 s under overlapping faults. Not traced. |
| 8893 | Failover of 3.8 s; the only spare phone forges a head claim. |
| 1878, 7012, 8690 | The channel is still busy at the end. In the first two, two blocks about 60 m apart share a slot but defer to each other, and clips starve. |
| 5320 | Tower collapse, with an edge crash while the sector ran at 2 Mbit/s. |
| 5951 | A fault of the check: the clip was requested 2 ms before the end. |

## After the replay changes

Seeds 1 to 1,000 passed just before `07cece6`, and that commit passed 997 of 9,001 to 10,000. Seed 9328, a failover of
1.2 s, was not traced. The other two, and three of the rows above, had these causes:

**9029: no outcome for a segment.** A restarted phone without a tower link located the feed at segment 8. The manifest
of segment 7 arrived before its clock was confirmed and was never reconsidered. Stepping back only when the feed is
located did not fix it. Stepping back at each timer until the first outcome left one phone, whose estimate of the
capture time came from an announcement. The successor's manifest now dates the segment.

**5320, 9593: collapse after an edge crash on a congested sector.** With other random seeds, these two scenarios
collapsed in a quarter of all runs. I blamed the crashed edge's queued video. The cause was churn: a new head has no
queue, so all its peers looked three times as slow and were replaced, until every edge's budget was full.

| Variant | Runs that collapsed | `key_share` in 9593 |
|---|---|---|
| `07cece6` | 21 of 83 | 0.77 |
| A cluster keeps half its share while most heads lag (`cf04c2c`) | 17 of 83 | 0.79 |
| Lag is compared only with heads of 2 s or more, **kept** | 0 of 56 | 0.97 |
| Both | 0 of 56 | 0.98 |

**7012, 8690: starving clips.** The planner compared spatial reuse with own slots at 18 and 24 Mbit/s, although only own
slots let the edge raise the rate. Counting them at 36 Mbit/s changed the plan of two blocks 54 to 60 m apart, and none of
27 other grids. Both seeds pass, and 1878 passed already. It is a trade-off. `full_share` of two blocks 57 m apart, two
seeds; both plans give 1 at 4 Mbit/s:

| Exponent | 6 Mbit/s, reuse | Own slots | 8 Mbit/s, reuse | Own slots |
|---|---|---|---|---|
| 2.6 | 0.96-0.98 | 0.9995-1 | 0.56-0.58 | 0.78-0.91 |
| 3 | 1 | **0.91-0.99** | 0.59-0.64 | 0.65-0.79 |
| 3.5 | 1 | 1 | 0.69 | 0.998 |

`15f7e9d` passed 997 of the unseen seeds 10,001 to 11,000. Seeds 10178, 10200 and 10982 have failovers of 1.55, 1.05 and
1.15 s, which were not traced. Seeds 1 to 1,000 pass there and at `5e609e0`.

`d4b8b5d` withholds NotPublished answers for an edge's first second, which shifts later random draws. **Seed 931 now fails**:
three heads go deaf, two replacements are appointed within 0.6 s, and the measured failover is 1,107 ms. Why the second
transmits late was not traced. The guard was not tuned to make the seed pass.
