# The start and the pace of replays

## Problem

goal-rush.json missed its clip start of 2,000 ms in two of nine real-time runs
([the goal rush](goal-rush-in-real-time.md)), and in virtual time on one of seeds 101 to 114. The p95 hid worse: whoever
asked first for an uncached clip waited 2.4 to 3.2 s.

Unless stated, figures are means over 48 s of goal-rush.json in `simulate` with `--payload count`. "4 MB" is the time
from the first request until the early requesters have the whole 8 s clip. "Slack" is how long before its play time the
tightest segment arrived, for the tenth worst of 940 plays.

## The limit

The stand sends 2,290 frames per second, and its worst phones receive about half. After the 400 symbols per second of
live video, that leaves 0.9 MB/s for a replay. We got 0.69 MB/s. Throughput could thus gain 30 % at most, and the
earlier conclusion that replays "need more airtime" was mostly wrong. A timeline of each generation showed the rest:

- Heads alternated among their six oldest generations, whatever the segment. In one run the first frames on the air
  belonged to segment 2. Arrival was so uneven that playback had to wait for 1.7 segments.
- During a replay, each live generation took 0.6 to 1.1 times its size in repair. I took this for phones in the
  corners. The likelier cause is that a generation lasts only 200 ms, in which the unluckiest of 600 phones loses 60 %
  to bursts. Replay generations, spread over seconds, mostly needed 0.1 to 0.2.
- An edge that had to fetch a manifest did not answer, so the phone's 300 ms retry timer ran out.

## Variants

`1cc3f5c` selects them by system properties. Seeds 201 to 204; each row changes one thing in the second.

| Variant | Start p95, ms | 4 MB, ms | Slack, ms | Verdict |
|---|---|---|---|---|
| `acb2122` | 1,630 | 6,227 | 386 | |
| One segment at a time, live video yields, new start rule | 413 | 5,384 | 682 | |
| The old start rule | 1,197 | 5,384 | 1,520 | |
| Safety factor 1.35 and 700 ms for repair, not 1.2 and 500 | 707 | 5,384 | 1,048 | **Kept**: real time needs the slack |
| One generation at a time | 554 | 5,921 | 476 | Bursts of loss hit one generation |
| Round robin within the segment, not a random draw | 454 | 5,386 | 625 | |
| Live video never yields | 679 | 6,145 | 680 | |
| Replay redundancy 10 % lower; 10 % higher | 360; 446 | 5,307; 5,557 | 665; 559 | Lower doubles the direct downloads |
| Live redundancy 1.57; 1.96, not 1.76 | 350; 466 | 5,315; 5,704 | 743; 546 | The same |
| Only heads that heard the feedback above 22 dB repair | 338 | 5,273 | 736 | 2 %, and remote phones would get no repair |
| The edge works 550 ms ahead, not 150 | 246 | 5,497 | 714 | Doubles the direct downloads |

## Four more faults

**A cluster that misses the request.** The prototype's first real-time run kept up and still gave 2,206 ms, with
segment 0 arriving as late as segment 1. I did not trace that run, but clips with a single requester showed the same
in virtual time. A request is one frame, and a collision or a fade loses it at all heads of a cluster.

| 104 clips with one requester each | Median, ms | p95, ms | Above 2.5 s |
|---|---|---|---|
| `acb2122` | 2,761 | 3,238 | 98 |
| One copy of the request | 1,801 | 3,131 | 7 |
| Two copies | 1,721 | 2,007 | 0 |
| Three copies, **kept** for margin | 1,732 | 2,026 | 0 |

**Long clips.** No scenario had a clip above 10 s. The edge paced by nominal airtime, without repair, so the heads'
queues grew by 0.1 s per second. Once they outlasted the 2 s hold-off, repeated requests were striped again, which
lengthened them further. Heartbeats now carry the queue. Limits of 300, 500 and 800 ms gave 5,633, 5,547 and 5,523 ms
for 4 MB, but 300 kept neighbouring clusters closest in step when clips competed (35-37 s against 39-40 s below).

| One clip of 40 s, 300 requesters, three seeds | Complete after, s | Generations striped (800 suffice) | Stall share |
|---|---|---|---|
| `acb2122` | 43.7-45.7 | 1,309-1,409 | 0.99-1 |
| All other changes | 36.9-40.5 | 1,099-1,212 | 0, 0, 0.99 |
| With the reported queue | 27.7-29.2 | 800-802 | 0 |

**Competing clips.** Two clips of 4 s are requested 4 and 18 s after that long one. The channel cannot carry two at once.

| Order at the edge, two or three seeds | Longest wait for a short clip, s | Longest stall of the long one, s |
|---|---|---|
| `acb2122`: oldest request first, pushes included | 17-29 | 14-15 |
| `2769586`: gaps first, pushes last (one seed) | 9-10 | 4.8 |
| Earliest deadline; a new clip waits 1.4 s | 3.9-5.5 | 2.4-3.0 |
| And requests expire after 3 s; after 1.8 s | 3.9-5.4; 3.2-4.2 | 2.2-2.6; 1.6-1.7 |
| 3 s, and a queue of 300 ms, not 500 | 2.9-4.7 | 1.4-1.7 |
| And a new clip waits 4 s, **kept** | 3.7-6.3 | 0.4-1.3 |

The last step prefers 300 fans who are watching to 20 who are waiting. Most of the 300 still stall briefly. In that
state, 1.8 s of lifetime was no better than 3 s, and leaves no room for a lost repetition.

**A congested tower.** The [promise check](promise-check.md) found that replays ignored the sector's bandwidth. In its
scenarios, 270 phones need 4.5 of 6 Mbit/s for live video and request a clip of 20 s. Pausing at a downlink lag was not
enough, probably because the guaranteed generations alone filled the rest. Eight seeds:

| Variant | `full_share` | `key_share` | Collapsed runs with one edge crash | Both edges crash, no clip |
|---|---|---|---|---|
| `15f7e9d` | 0.13-0.18 | 0.13-0.30 | 7 | 2 |
| Lag pauses replays and halves the downloader share | | | 8 | 0 |
| And replays are paced by bandwidth (`5e609e0`) | 0.31-0.88 | 0.87-1 | 0 | 0 |

Without the clip `full_share` is 0.94, so a replay still costs live video there. The clip now waits for the congestion to end.
The full scenario, with two more edge crashes and head pauses, went from 8 collapsed runs to 1, but from 4 runs with a promise
violation to 6. At 12 Mbit/s, 3 of 8 have one. The two that I read were failovers of 1.1 and 1.2 s. The halved share may
cause them, or the collapses hid them, since the failover clock stops without a tower.

## Each change by itself

`07cece6` without one change, on the unseen seeds 211 to 222.

| Without | Start p95, ms (worst seed) | Worst start, ms | 4 MB, ms | Slack, ms | Worst stall share | Live p99 wait, ms |
|---|---|---|---|---|---|---|
| Nothing | 789 (1,273) | 2,293 | 5,598 | 929 | 0 | 351 |
| Playback order at heads | 717 (1,163) | 2,367 | 5,732 | 402 | 0.002 | 348 |
| Live video yielding | 959 (1,424) | 2,914 | 6,063 | 826 | 0 | 291 |
| Deferred manifest answers | 858 (1,206) | 2,482 | 5,638 | 918 | 0 | 354 |
| Retained partial generations | 806 (1,273) | 3,017 | 5,598 | 846 | 0.008 | 348 |
| Copies of requests | 738 (1,226) | 2,226 | 5,558 | 875 | 0 | 347 |
| The reported queue | 782 (1,225) | 2,267 | 5,468 | 973 | 0 | 351 |
| All (`acb2122`) | 1,478 (1,909) | 4,592 | 6,019 | 570 | 0 | 273 |

The cost is 80 ms of live wait while a replay is on the air, and at most 2.4 MB of retained symbols per phone. Tower
copies are unchanged. With live video of 7 and 9 Mbit/s, or playout delays of 600 and 1,500 ms, `full_share` was 1 before
and after on three seeds. At 7 Mbit/s a replay arrives slower than it plays, and starts after 6.2 s (9.8 before).

Not built: pushing the first segment of every upload at publication, which spends airtime on clips that nobody wants,
and giving central clusters longer turns, for which I estimated 11 % more receptions in the corners.

## Over the window code and the contention budget

Everything above predates `ca9f4ad`. Since then a full channel grants no requests or feedback. An edge pushes an upload once three
phones ask for its manifest, and the edge tops up each phone's gaps. Arena runs are truncated, at 20 to 35 s of wall time per
simulated second. Late requesters play from their caches, so truncation raises the start p95 and the stall share.

**The rendition.** The coordinator advertises the spare bitrate over a speed factor.

| Factor | arena-replay (2.1 Mbit/s spare) | old-replays (8 to 12 Mbit/s spare) |
|---|---|---|
| 2 | 0.8 Mbit/s | 4 Mbit/s; starts after 3.4-5 s |
| 4 | Advertises 512 kbit/s, so 0.4 | 1.6 Mbit/s; 625-637 ms |
| 1.75, and phones count the generations' margins | Not run | Mostly 4 Mbit/s; 1.1-4.4 s |
| 2 on a full channel, otherwise 4, **kept** | 0.8 | 1.6 |

I guessed that the margins of short generations made the top rendition slow. They are 40 % against 26 %, which is too small a
difference. The three clips overlap, and each assumed the whole spare bitrate. The advertised bitrate moved between 768 and 1,280
during one arena push, so a clip now keeps its rendition within the start rule's safety factor, and follows what heads are sending.
Not built: a low start that climbs, because on a full channel it leaves the pushed rendition.

**Who asks the edge on a roomy channel.**

| After 250 ms without the heads' frames | rejoin: tower copies | old-replays: start p95, ms | Plays that stall |
|---|---|---|---|
| Everybody (`ca9f4ad`) | 2.77 | 625-637 | 0 of 6 |
| Nobody until late | 1.09-1.12 | 1,802-1,899 | 0 of 6 |
| The same, without the generations' margin | | 721-1,019 | 2 of 9 |
| Clips but not recovery, without the margin | | 519-1,682 | 0 of 12 |
| Clips but not recovery, **kept** | 1.10-1.39 | 552-707 | 0 of 21 |

Direct downloads put 30 recovering phones out of step, so heads sent each segment several times, which made all of them late: 106 MB
of direct downloads against 1. Without the margin goal-rush started sooner (603 against 716 ms; 1,388 against 1,626 with 200 ms live
segments), but short segments then need repair rounds.

**A pause is not the end.** Live video interrupts a replay for over 250 ms, and phones then took downloader slots for whole segments.
A segment that is less than half held now counts as on the air for 1.2 s. With 25 phones per cluster and the 1.1 s allowance below,
the start p95 was 2,089 ms and 4.2 % stalled. Forbidding late phones' radio requests instead gave 3,250 ms and 4.0 %, and
neither change, with 0.7 s, 5,044 ms and 8 %. That small bowl is far harsher than the real one, presumably for its two slots per cluster.

**The allowance.** A top-up waits for silence, a slot and the edge, so on a full channel the start rule allows 1.1 s, not 0.7.
arena-replay's stalls fell from 0.036 to 0.001.

**Tried for deletion.** Without the heads' reported queue, a 40 s clip still played without a stall, but collisions rose from 3 to
7 %. Without it, the request's copies and the priority of gaps, goal-rush started after 804 ms, not 716. One seed does not outweigh the
tables above, so all three stay. `ClipPopularity` was then the only way onto a full channel; [the push](clip-push.md) has replaced it. Requests expire after 1.8 s, not 3, so that a
cancelled clip does not delay the next.

**A replay interferes with itself.** At 80 MHz live video leaves a third of the turns idle. A 4 Mbit/s clip fills them, and the needed
redundancy rises from 4.65 to 6 within five seconds, so the first segments arrive short and the later ones slowly. The table is for
arena-goal-rush's upload alone, on one seed. It makes a third of that scenario's plays; the rest are a cached cut.

| Further frames per share of idle turns | Safety factor | Stall share | Start p95, ms | Complete at the truncated end |
|---|---|---|---|---|
| None (`ca9f4ad`, with the cut; 0.039 overall) | 1.6, and 1 s | 0.10 | | |
| 0.75 | 1.35 | 0.096 | 4,160 | 0.976 |
| None | 1.8 | 0.082 | 2,889 | 0.957 |
| 0.75, **kept** | 1.8 on a full channel | 0.013 | 3,643 | 1 |

The last two rows also have the later controller, which follows a fall of the delivery at once. The factor of 1.8 leaves
arena-replay's start at 836 ms.
