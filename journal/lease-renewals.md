# Leases: renewals through the edge, and deputies

This replaces the detectors of [head leases](head-leases.md). Figures are in virtual time, one seed each.

## Problem

A bowl sent 3,000 to 3,900 lease reports per second without any fault, outside the turns. A standby misses 30 % of a
head's turns, so in a long cycle its own hearing cannot tell a loss from chance. Match day also removed 800 healthy heads
in 44 s, because a stall of up to 1 s looks like a cut link for as long as it lasts. Roles were inferred from timestamps.

## Options

| Option | Verdict |
|---|---|
| Sightings on heads' video frames | Not built. A full frame has no spare byte, and a burst of loss hides the carrier with the head. |
| A small lease frame in every turn | Not built: about 4 % of a slot (arithmetic). |
| The edge alone | Not enough: a cycle plus a round trip exceeds the second for a mute head. |
| **The edge pushes what all peers heard; standbys query only what stays overdue** | Chosen. Evidence is dated on the turn clock and merged by maximum, so order and delay do not matter. |
| The edge appoints a deputy for each silent head | Not built: it must act so early that over half of all stalls would get one. |
| **A standby covers the turn at 820 ms, and the edge decides later** | Chosen. A mute standby's takeover is unheard, so the next rank acts, and no proof is needed first. |

The price is the failover of a cut tower link or transmitter: about 800 ms, where a fast tower took 200 to 500.
Crashes stay fast (median 237 ms on `head-churn.json`, before 212), because silent *and* unheard is no stall.

| `match-day.json`, 26 to 30 s | Lease reports in second 15 | False takeovers | Failover maximum |
|---|---|---|---|
| Before (`b0601c7`) | 2,098 | 593 | 792 ms |
| First version | 1,936 | 446 | 709 ms |
| One late query per stall | 215 | 275 | one never replaced |
| With the new data path (`ca9f4ad`) | 366 | 194 | 688 ms |
| Fewer handovers, retiring after two frames (26 s) | 320 | 122 | 711 ms |

`arena-20mhz.json`, which has no stalls, fell to 4 reports in that second, and to 40 with the new data path's cycle of
450 ms. It has 33 false takeovers in 18 s, all of them handovers. Match day misses its target of 100 in 44 s.

## What went wrong

- **The first version saved nothing.** A stalled head's complaint was answered by every peer, every 40 ms. Now only a head
  that asks for it is answered, and only the holder answers a first query.
- **Congestion fed itself** (20,000 to 180,000 reports per second): overdue leases recruited all members, who all queried.
  Recruits no longer query, each phone has a budget, and a cluster whose deputy did not help starts none for 10 s.
- **A sixth head can be lost too.** The promise covers a deputy, and both heads of a handover. Three of the first four traced
  seeds missed for that reason, as did one crash on match day. The edge now starts another head when a substitute does not
  confirm its dismissal. A radio fault of a substitute is still not detected.
- **Silent heads kept getting stripes** when three of five were cut, since the scheduler compared each with the median.
- **Phones changed their block at random** (272 times among 3,500 in 18 s) once lease reports were gone: the survey had
  sampled only control frames. It now samples the own heads' video; none changed.
- A phone's first status repeated another edge's request, which gave the new edge a round trip of 2 s.
- Most remaining false takeovers were no removals by a detector. They were handovers whose successor sent a lone frame or
  nothing, and heads rotated within a second of a deputy's start.

## The envelope

The target of 5 in 1,000 is **not met**. Of 40 seeds, 8 missed with the first version and 5 of 40 others with the second.
With the new data path, 9 of 143 seeds cut to 28 s missed, and 32 of 258 whole ones. After the changes
below, none of the first 40 seeds to finish missed; those are the quicker ones of 80. The traced kinds:

| Kind | Seeds | State |
|---|---|---|
| A fault during a handover whose successor had no stripe yet | 310060 | The successor now recodes after 180 ms. |
| The appointee had a tower queue, or had just been dismissed as a deputy | 310100, 310077 | Such standbys are now chosen last. |
| A deputy is hit by the same fault as its head | 310100, 310116 | Open |
| A lone phone returns during a stall | 300004 | Open |
| A short cut ends, and one of the heads has too little to send | 310034 | Open |

`congested-edge-crash.json` still misses. A head with seconds of queued video keeps hearing its crashed edge, so it acts as a
head that no edge knows. It now repeats its status every second, and an edge no longer adopts a head that it has just redirected.
Seed 9203 then still took 2.5 s once, because an appointee that was named after 0.3 s did not send a share; seed 2 took 846 ms.
The collapses with walking heads did not recur in seeds 20573 and 30397 with the new data path; their cause was not removed.

The code grew, from 2,525 lines to 3,161 with 36 named constants, where the aim was 2,000 and 30.
