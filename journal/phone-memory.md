# A phone's memory, and the demo that starved after four minutes

## Problem

Two reports had one cause. The demo's phone process ran with a nearly full heap from its fourth minute and once
died of it, and in the 40-phone demo five short looks at old replays made most other viewers skip. `simulate`
showed neither.

## Measurements at 81c4eb3

40 phones, two streams of 200 ms segments, load average 3 to 16 on 32 cores.

| Time | Live heap (old generation: 498 MB) | Garbage | CPU of the phone process |
|---|---|---|---|
| 170 s | 313 MB | 60 MB/s | 0.95 cores |
| 300 s | 457 MB, a full collection of 90 ms every 9 s | 800 MB/s | 1.9 cores |
| Five replays at 380 s | 496 MB | | Up to 15 phones gave no outcome for 5 s; 24 of 40 viewers skipped; no replay started |

My first guess was a leak, and my second that the collector's pauses caused the skips. Both were wrong. The heap
levels off, and pauses of 0.1 s are far inside the playout delay.

The index holds 512 s of video. Phones cache both streams, so it is full after 256 s. From then on each new segment
ran the rule "evict segments without content first", which looked at all 2,560 segments and found none. Worse, the
record of a replayed segment has no content when it arrives, so the next record evicted it, and it was requested,
verified and scanned for again. A replay brings hundreds of records at once to every phone, and the two threads that
the phones share fell seconds behind. Virtual time charges nothing for CPU, and no scenario lasts 256 s.

## Options

| Option | Verdict |
|---|---|
| A larger heap alone | Needed, but leaves the scan and the evicted replays, on real phones too. |
| One queue, oldest first | Constant time, but replayed old records could then displace all video. |
| Separate limits for segments with content (512 s) and without (128 s) | Chosen. Neither kind evicts the other, and eviction looks only at the head of a queue. |
| A smaller cache in the demo | Would hide the fault. |

The emulator's heap was sized from runs of a minute with 2 s segments: 6 MB per phone. A full index of 200 ms
segments takes 7 MB with the emulator's 64-byte alignment, and up to 9 MB with the second limit. The initial heap
stays, and it may now grow to three times that. A process that dies is reported on the dashboard and the terminal;
before, its exit only became a warning in a report that the demo never writes.

## Result

The same demo after 400 s, at a load average of 31: 0.58 cores, 60 MB/s of garbage, and the five replays cost no
viewer a segment. Everybody had a lower rendition for about 2 s.

With the new controller (ca9f4ad, load average 43, one run), all 40 viewers stayed at full quality, and each replay's first
part arrived after 0.68 to 0.84 s. Before it, four of the five had not started within their 2 s.

With the default 100 phones, at a load average of 26 to 33, the live heap was 933 MB after 5.5 minutes and 939 MB after 11.
The old limit's old generation was 741 MB. The five replays cost nobody a segment or a rendition.

Three hours in virtual time (6 phones, two streams of 200 ms segments at low bitrates, 88 replays): 2,670 indexed
segments per phone after 78 minutes and 2,770 after 149, of at most 3,200. Of the phones' classes, only the clip
catalogue and a bounded table of overheard requests grew as well. This covers the protocol's state, not the player or the disk
cache. `PhoneMemoryTest` counts a phone's objects after 10 and 20 minutes.
