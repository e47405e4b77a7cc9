# Recovery when live video fills the channel

Recovery returns the top rendition, which nobody holds while a lower one is relayed. It competes with live video for
airtime, and with live top-ups for the tower. The checker allows it 30 s.

## Campaigns

Each row is a different set of envelope seeds on the code of its time, so other changes contribute. Small seeds were
selected by phone count to get more of them.

| Code | Seeds | Playout | Durability |
|---|---|---|---|
| Timeline playout, one rendition | 148, any size | 1 | 22 |
| The same with the later deadline for short segments | 307, up to 120 phones | 5 | 27 |
| Measured scheduler, ladders | 240, up to 120 phones | 0 | 6 |
| Acquisition ladder | 113, any size | 0 | 8 |
| Slot priority | 256, up to 200 phones | 0 | 3 |
| Heads fetch manifests | 569, up to 200 phones | 1 | 13 |
| All changes below | 308, up to 200 phones | 0 | 4 |

Seed 3103 of the slot-priority row also reported integrity and playout violations. The simulator had dated the chunks
of a camera with a wrong wall clock on the true one, so the origin left a gap that the history did not.

The playout violation of the 569 is seed 5953: phones started while every tower link and transmitter was cut, and
learned of the stream 5 s later. No phone can report on a stream of which it has heard nothing.

Another 323 runs of ten phones combined three to six faults of cameras, origins, edges and phones. None broke playout
or durability. One reported false integrity violations, because match time jumps when all servers are down at once.

## What was wrong

| Cause | Evidence | Change |
|---|---|---|
| Live top-ups of a few symbols held every optional downloader slot | In seed 1762 one phone was refused from 31 to 44 s, while the tower's bytes were idle | Live downloads leave up to half of the slots to phones that are recovering. Seeds 1762 and 2417 went from 0.64 and 0.83 recovered to 1, with head leases landing at the same time. |
| A phone without a tower link could not get a manifest that no neighbour held | 68 requests were never served in `no-coverage` | Heads fetch the manifests that neighbours ask for. Recovered 0.18 became 1. |
| A clip that never arrived stayed in front of recovery | Seed 2602 | A late clip takes the lowest rendition, and the two alternate at the front. This did not fix that seed by itself. |
| Live video kept its top renditions while a crowd waited for the same segments | In seed 3719, live took 4 of 7 Mbit/s while seven phones lacked 16 s | Live leaves 80 % of the channel while at least two phones ask the tower for recovery at half of the zone's edges. Seed 3719 went from 0.92 recovered to 1, and its `played_mbps` from about 3.4 to 1.2. Of eleven other failing seeds, four then held. |
| The 15 % discount for catch-up also cut the tower's supply | A lone head got 94 stripes for three segments in seed 5147, decoded none, and lost live video to them | No discount for what no head holds. Seeds 5147 and 6095 recover. |

## What remains

Seed 1513 asks for 50 Mbit within 36 s, over a 1 Mbit/s downlink and a radio that carries the 0.4 Mbit/s live stream
poorly. No schedule serves that in time; the requests stay pending.

The four misses of the last campaign (seeds 8009, 8390, 9155 and 9305) have not been examined.

## Deficits, pacing and the reserved slots

| Cause | Change |
|---|---|
| A repeated request made heads send whole generations again, at the redundancy of live video | Requests carry each generation's deficit (`e5264022`). |
| A recovering head got 0.84 Mbit/s from the tower, whatever its downlink | `SavedTransfer` paces saved video by what the stripes leave (`e5264022`). |
| Where every block's head holds a slot, the optional ones rounded down to none | One download that has waited 750 ms may use half of the reserve. |

Their gains were not measured one by one. Of the seeds from 80,001 to 81,000 with at most 480 phones, 140 have an absence with recovery. The 14 with the most missed
video per unit of radio and downlink ran at full size, with the lending below; 11 recovered everything.

**Lending saved video 60 % of the tower bandwidth that stripes leave** (`795eff71`) was reverted. On six of those seeds, including the three that miss, one run each:

| Build | Seeds that miss | Late requests in 80283, 80367, 80918 | `recovered_share` | `tower_copies` | `motion_share` | `played_mbps` |
|---|---|---|---|---|---|---|
| `c4b9eeda` | 3 | 388, 721, 4 | 0.859 | 1.09 | 0.975 | 0.71 |
| With the reserve, most [lease changes](lost-substitutes.md) and the lending | 3 | 486, 448, 5 | 0.886 | 1.55 | 0.965 | 0.70 |
| With the reserve and the lease changes | 3 | 615, 520, 7 | 0.860 | 1.11 | 0.978 | 0.64 |

The scenarios' rates exclude none of the remaining misses:

| Seed | Demand | Capacity | Observed |
|---|---|---|---|
| 80367 | 202 phones lack the same 48 Mbit for 33 s: 1.5 Mbit/s beside 0.4 live | A 6 Mbit/s radio delivers about 3.5 at 30 % loss | The air is full; over a third of the heads' frames are repairs. |
| 80918 | 17 phones lack 40 Mbit for 40 s: 1 Mbit/s | The same | Heads send 5.3 Mbit/s, but the edge finds turns for only 54 saved generations. Four phones lack one or two segments. |
| 80283 | 235 phones lack 62 Mbit and a clip for 36 s: 2.2 Mbit/s | The radio runs at 36 Mbit/s | Four heads of each block walk away. 27 phones are late, and the three read got nothing for 23 s. |

The tower cannot replace the radio for a crowd: 80367 would need 9.7 Gbit in 33 s from 100 Mbit/s. The guess is that repair for the weakest phones takes the turns that first
copies need. In runs of 100 s all three complete; the slowest requests take 50, 49 and 64 s, in the table's order.

## First copies before repeats

A log of the generations that the edge released showed three losses:

- **Generations went twice.** The holdoff applied when a request reached the front of the queue. On a slow channel, one that predated the frames
  had waited it out by then. It now applies on arrival.
- **Repeats went first,** because an earlier segment inherits a later one's deadline. In 80283, 702 of 966 generations came from the heads' caches. A recovered segment now yields 4 s per earlier round.
- **Live video took half of the channel** at 0.4 Mbit/s, because a low margin had doubled its redundancy to 5.7. The doubling now shrinks as the share of waiting phones grows.

Late requests, one run each with `--payload count`:

| Variant | 80283 | 80367 | 80918 | 80938 | 90465 | 90595 | 90817 |
|---|---|---|---|---|---|---|---|
| `634eae3b` | 827 | 601 | 4 | 276 | 6,185 | 6,360 | 563 |
| Only the holdoff on arrival | 829 | 605 | 1 | 291 | 6,032 | 6,444 | 378 |
| Only strict priority of first copies | 430 | 600 | 4 | 257 | 5,109 | 6,110 | 416 |
| The holdoff, and yielding 4 s per round | 369 | 586 | 2 | 221 | 5,970 | 6,120 | 379 |
| The same with less doubling, **kept** | 407 | 450 | 2 | 219 | 4,927 | 5,487 | 372 |

Strict priority could starve a repeat behind clips. Less doubling costs live motion: 1 became 0.989 in 90465 and 0.996 in 90595.

**No seed went from missing to holding.** The capacities above were too generous: in 80367 the weakest 2 % of the phones receive 25 to 45 % of the frames, not 70 %, and a generation now
takes about 3.6 frames per symbol. 90465 and 90595 ask for 48 and 70 Mbit over radios of 6 and 9 Mbit/s. In 90817 and 80809, phones that are alone in their blocks
need 70 and 40 Mbit over downlinks of 1 to 3 Mbit/s.

## Borrowed downloader slots

In campaign seed 970011, the 19 phones of one block lack 5.7 MB each. The radio brings about 4.6 MB in 30 s, and the rest must come from the tower. Slots follow phone counts,
so their edge had 6 or 7 of the sector's 20, of which heads held 4. With one or two slots, turns of 1 MB and a second of idle time per change, the last phone's first turn came after 30 s.

Now a block whose phones find no slot adds up to 0.6 of the sector's phones to its weight. That leaves every other block what its heads need. Three refused phones are required, so that one cannot take the others' top-up slots.
Further heads come only where downlinks are the tighter limit, as in 883e9d56. Each cell has the late requests and the slowest one, from one run.

| Build | Payload | 970011 | 970006 | 510678 |
|---|---|---|---|---|
| 9013a67c | Count | 134; 37 s | 147; 45 s | 101 |
| With 883e9d56, whose weight is at most twice the mean | Count | 149; over 37 s | 84; 35 s | 85 |
| With borrowed slots | Count | 2; 30.2 s | 37; 32 s | 93 |
| 8d2d70f6 without them | Default | 118; 35 s | 0; 29 s | 104 |
| 8d2d70f6 | Default | 0; 26 s | 43; 33 s | 89 |

- **970011 gains,** at the same motion share (0.9926 against 0.9925). Its direct downloads triple, from 17 to 52 MB.
- **970006 does not.** All of its blocks recover at once, so there is nothing to borrow, and its result changes with any change of timing. Two other seeds of that scenario took 27 and 25 s without the change, and 28 and 25 s with it.
  Its motion share was lower with the change in all four pairs: by 0.002, 0.0004, 0.044 and 0.006. In the worst, the radio's rate had risen to 36 Mbit/s, and the capacity collapsed. That was not traced.
- **510678 stays late.** Its radio carries about 2 Mbit/s of recovery, so the backlog of 72 Mbit takes 36 s, and 54 phones share the slots that ten heads leave.
- **A sparse venue of 104 phones** (620353) needs 18 s instead of 20, at a motion share of 0.980 instead of 0.985.
- **Not tried:** a slot is held for about 3 s per megabyte, where the downlink needs 1.5 s, because a phone's requests thin out. Yielding by time instead of bytes could gain up to a fifth.
