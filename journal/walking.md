# Clusters that split

## Problem

Ten campaign seeds ended with `full_share` between 0.25 and 0.99, all with two distant blocks. My earlier guess
was walkers far from any block. In most, the failing phones had not moved: their five heads had walked to the other
block together, still heard each other, and so stayed healthy heads of a block that they no longer reached.

## Options

| Option | Verdict |
|---|---|
| Choose the block whose predicted losses fit best | Not built. A phone behind a wall would pick a distant block, and one out of range measures nothing. |
| A second cluster per block, or a full copy per connected group of heads | Not built. Lone heads need their own witnesses, and links near 60 m make connectivity ambiguous. |
| Phones report being displaced; the edge prefers the others | Chosen. Neither side needs to know who walked: in the visited block everybody is displaced alike. |
| One remote phone gets the whole stream and relays as a member | Chosen for groups at a site without heads. It reuses member relaying, and costs one tower copy. |

Together they fixed 611, 707, 899, 973, 1363, 1513, 1514, 1656, 2200 and 2803. `WalkingTest` fails without either one.

## Failures on the way

- With fewer than five phones at home, displaced ones filled the vacancies and kept their stripes away (707: 0.94).
  A vacancy is now better, but only beside two heads that are not displaced, so that one liar cannot remove the rest.
- Rotation made a remote phone a head. Its group then heard a head, lost its supplier and got a fifth of the stream
  (1514: 0.84). Remote phones now rank low.
- A lone head never hears a head of its own block, so it joined any block 15 m away, and its share of the stream left
  the air (2490). A change of block now needs a signal 12 dB above the map's prediction.
- Walkers enrolled at another sector's edge while they still loaded their own sector, which collapsed (4578, 5095).
  Such visitors now share 1.5 direct downloads per second. Slow heads got their rate limit in the same commit.
- The rim of a wide block hears no head nearby, and obtained a supplier in 3 of 10 seeds (up to 1.71 tower copies). Only
  phones that heads do not cover now count: at most 1.06 in 26 seeds. The promise check's `walking` scenario fell from
  0.997 to 0.991.

## Left open

- Heads that split between two sites, with no other block's heads at either (5315: 0.95).
- Two lone phones at one site lose segments (6386: 0.83), probably by swapping blocks at the same moment.
- A single remote phone gets key frames and small dependent layers only.

## Heads that leave together for an empty place

`walking-heads:basic` had a `motion_share` of 0.79 and never recovered. The walkers heard each other, so their leases stayed valid, and with no other block
in range they were not displaced. The phones left behind were remote, which ranks last, so the one head at home kept being rotated out.

- `AudienceMonitor` counts which heads the standbys name. One that few name is displaced for 30 s. My first version also replaced a head that only the other
  heads hear, which two tests of `StandbyTakeoverTest` forbid, rightly: its symbols are recoded. A head now counts as connected through a well-heard one.
- As the heads faded, the controller shed the dependent layers. Most phones then reported no delivery, which it took for an outage, so it never measured again,
  and suppliers got only key layers. It now measures during shedding from any reached phone. Leaving those phones out of the test for an outage
  was tried first, and failed `shouldNotMeasureOutageAsCapacity`.

| `motion_share`, seeds | 9123 | 1 | 2 | 3 |
|---|---|---|---|---|
| Before | 0.79 | 0.86 | 0.81 | 0.67 |
| Audience relative to the best head | 0.95 | 0.88 | 0.94 | 0.82 |
| Also when most of the block is remote, and the first fix of the controller | 0.94 | 0.91 | 0.94 | 0.90 |

## Downloads at another sector's edge

Campaign seed 90160 collapsed the tower. With a map error of 10 m, phones that had not moved joined blocks of other sectors. Six of one sector then downloaded through
other edges, as suppliers and for top-ups, beside the 22 that its own edges allowed; the true limit was 25. Edges now report such visitors, and the schedule
takes them off their home sector's slots, up to half. One run of the seed then had no collapse. Barring visitors as suppliers was rejected: a crowd that passes another
sector on its way to the concourse would get no video.
