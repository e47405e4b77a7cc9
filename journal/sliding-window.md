# Block coding or a sliding window for 200 ms segments

## Problem

A 200 ms segment is about 70 symbols, which leave in some 80 ms. One burst of loss can take much of
that, and the surplus of the next segment cannot repair it. Estimates for ideal codes without
feedback favoured a window that slides across segments.

**The block code stayed** (until [the window code](window-code.md)). The window is the better code on the air, but with feedback it shortens
the p99 wait by at most 12 ms more than one block per segment would, for five to twelve times the
decoding CPU. The commit `e51d047`, "Add a sliding-window code and compare it with block coding",
holds the code, its tests and the comparison.

## The window code

- Systematic RLNC over GF(2^8), with the block code's kernel. Each segment starts at a symbol
  boundary, and a repair symbol covers the last 1, 2 or 5 segments.
- A header names the range. Coefficients come from a seed, as in RFC 8681. A recoder uses the seed
  for what it has decoded and explicit coefficients for at most 255 further symbols, so its header
  does not grow with the window. That reserve leaves 1,176 bytes of payload. "Seeds only" gives up
  recoding for 1,432 bytes.
- The decoder is an incremental Gauss-Jordan elimination, and resumes after a lost segment.
- A segment's hash detects pollution. The receiver retains the raw symbols, removes those that
  parity checks or the edge's checksums reject, and repeats the elimination.

## Method

`benchmarks/run window-trace DIRECTORY SCENARIO STRIDE [PATH=VALUE]...` recorded every symbol that
members received in a simulation of `f5ff694` at 4 Mbit/s, with one rendition. `benchmarks/run
window DIRECTORY` replays each trace on real bytes. The window gets the same bytes at the same times,
link headers included, as symbols of the same kind; a wrong symbol stays wrong. A segment plays once
it is decoded, its manifest has arrived and its predecessor has played or missed its deadline.

| Venue | Scenario, stride and overrides | Seeds: 10 ms, 200 ms, polluter |
|---|---|---|
| Cluster | `cluster.json 2` | 101, 103, 105 |
| Stand | `stand.json 3 layout.0.phones=25` | 102, 104, 106 |
| Bowl | `arena.json 19 layout.0.phones=10 duration_s=24 events=[]` | 107, 108 |

In runs of 40 s, one head pollutes 20 % of its frames from second 10. In the cluster that touched 4
segments; in the stand 132 of 180, and 5.6 % of the received symbols.

Cells such as `83 / 230 / 350; 0` give the wait's p50 / p99 / p99.9 in ms and the undecoded share in
percent; `-` is infinite. Sent and received are data bytes per source byte. Sent covers the whole
venue, so the bowl counts each reuse of the channel.

| Trace | Members x segments | Sent: all / quota / 85 % | Received | The simulation's own figures |
|---|---|---|---|---|
| Cluster, 10 ms bursts | 44 x 250 | 3.78 / 2.89 / 2.45 | 2.71 / 2.12 / 1.85 | 83 / 230 / 350; 0 |
| Stand, 10 ms bursts | 52 x 250 | 3.72 / 2.91 / 2.47 | 2.50 / 2.01 / 1.75 | 103 / 302 / 428; 0 |
| Bowl, 10 ms bursts | 178 x 70 | 44.04 / 36.08 / 30.66 | 2.36 / 2.09 / 1.89 | 502 / 844 / 1213; 0 |
| Cluster, 200 ms bursts | 33 x 250 | 7.04 / 2.97 / 2.53 | 4.92 / 2.30 / 2.01 | 263 / - / -; 3.65 |
| Stand, 200 ms bursts | 29 x 250 | 6.37 / 3.38 / 2.87 | 3.98 / 2.30 / 2.01 | 759 / - / -; 6.21 |
| Bowl, 200 ms bursts | 175 x 70 | 45.29 / 30.37 / 25.81 | 2.32 / 1.81 / 1.65 | - / - / -; 50.1 |
| Cluster, polluter | 45 x 150 | 3.93 / 3.00 / 2.55 | 2.81 / 2.22 / 1.96 | 89 / 243 / 349; 0 |
| Stand, polluter | 62 x 150 | 3.86 / 3.00 / 2.55 | 2.67 / 2.06 / 1.82 | 108 / 308 / 442; 0 |

With 10 ms bursts, the block code's replay reproduces the simulation's quantiles to the millisecond.
With 200 ms bursts the simulation is worse, because it also loses the segments that depend on a lost
one, and the replay does not score that.

## Results

Header, CPU and peak are for the replay with feedback. CPU is the median member's share of a core
for decoding and hashing, on a machine with a load of twice its cores; read it as a ratio. Peak is
the retained symbols of the worst member.

| Trace | Code | With feedback | Quota only | 85 % of the quota | Header, B | CPU, % | Peak, MB |
|---|---|---|---|---|---|---|---|
| Cluster, 10 ms bursts | Block | 83 / 230 / 350; 0 | 1400 / - / -; 17.2 | 1400 / - / -; 21.6 | 11 | 0.13 | 0.5 |
|  | Window 1 | 81 / 191 / 283; 0 | 91 / - / -; 4.22 | 200 / - / -; 8.12 | 21 | 0.49 | 0.8 |
|  | Window 2 | 81 / 191 / 277; 0 | 82 / 470 / -; 0.118 | 89 / 1400 / -; 0.473 | 26 | 0.67 | 0.7 |
|  | Window 5 | 81 / 191 / 277; 0 | 82 / 315 / 673; 0.009 | 89 / 499 / 1076; 0.018 | 26 | 1.17 | 1.0 |
|  | Window 5, seeds only | 79 / 190 / 276; 0 | 80 / 304 / 540; 0.009 | 88 / 491 / 910; 0.018 | 10 | 0.90 | 1.0 |
| Stand, 10 ms bursts | Block | 103 / 302 / 428; 0 | 117 / - / -; 3.42 | 200 / - / -; 6.6 | 7 | 0.16 | 0.8 |
|  | Window 1 | 100 / 265 / 389; 0 | 108 / - / -; 2.25 | 137 / - / -; 5.04 | 14 | 0.63 | 1.1 |
|  | Window 2 | 100 / 261 / 357; 0 | 100 / 329 / 1200; 0.038 | 112 / 523 / 1800; 0.092 | 15 | 0.85 | 0.8 |
|  | Window 5 | 100 / 261 / 357; 0 | 100 / 326 / 520; 0.015 | 112 / 503 / 926; 0.031 | 15 | 1.64 | 1.1 |
|  | Window 5, seeds only | 99 / 255 / 351; 0 | 99 / 323 / 511; 0.015 | 110 / 455 / 826; 0.031 | 10 | 1.30 | 1.1 |
| Bowl, 10 ms bursts | Block | 502 / 844 / 1213; 0 | 535 / 1800 / -; 0.578 | 582 / - / -; 2.7 | 7 | 0.26 | 1.0 |
|  | Window 1 | 476 / 815 / 954; 0 | 506 / 1200 / -; 0.273 | 549 / - / -; 1.76 | 16 | 0.93 | 1.5 |
|  | Window 2 | 469 / 803 / 896; 0 | 495 / 840 / 989; 0 | 534 / 996 / -; 0.161 | 16 | 1.71 | 1.1 |
|  | Window 5 | 469 / 803 / 896; 0 | 495 / 840 / 989; 0 | 534 / 996 / -; 0.161 | 16 | 3.16 | 1.4 |
|  | Window 5, seeds only | 465 / 798 / 879; 0 | 492 / 830 / 965; 0 | 531 / 973 / -; 0.112 | 11 | 2.26 | 1.3 |
| Cluster, 200 ms bursts | Block | 263 / 1959 / -; 0.897 | 1400 / - / -; 25.3 | 1600 / - / -; 29.2 | 8 | 0.17 | 3.5 |
|  | Window 1 | 205 / 1952 / -; 0.848 | 1000 / - / -; 18.4 | 1400 / - / -; 21.9 | 17 | 0.87 | 4.5 |
|  | Window 2 | 158 / 1631 / -; 0.315 | 283 / - / -; 9.21 | 332 / - / -; 10.9 | 26 | 0.94 | 4.6 |
|  | Window 5 | 154 / 1164 / 1705; 0.036 | 170 / - / -; 1.96 | 216 / - / -; 3.02 | 26 | 1.68 | 2.5 |
|  | Window 5, seeds only | 150 / 1103 / 1688; 0.036 | 167 / - / -; 1.76 | 211 / - / -; 2.85 | 11 | 1.25 | 2.5 |
| Stand, 200 ms bursts | Block | 759 / - / -; 1.53 | 1400 / - / -; 26 | 1400 / - / -; 29.5 | 10 | 0.22 | 2.4 |
|  | Window 1 | 658 / 1883 / -; 0.841 | 804 / - / -; 13.1 | 930 / - / -; 16.7 | 19 | 0.75 | 3.2 |
|  | Window 2 | 572 / 1553 / -; 0.193 | 673 / - / -; 6.05 | 729 / - / -; 8.87 | 28 | 1.77 | 2.9 |
|  | Window 5 | 570 / 1474 / -; 0.124 | 647 / - / -; 2.59 | 709 / - / -; 5.49 | 28 | 3.12 | 2.5 |
|  | Window 5, seeds only | 561 / 1460 / -; 0.11 | 637 / - / -; 2.37 | 700 / - / -; 4.79 | 10 | 2.21 | 2.6 |
| Bowl, 200 ms bursts | Block | 1795 / - / -; 21 | 1811 / - / -; 27.1 | 1863 / - / -; 34.5 | 5 | 0.38 | 1.9 |
|  | Window 1 | 1640 / - / -; 8.57 | 1784 / - / -; 19.6 | 1821 / - / -; 26.7 | 13 | 1.58 | 2.5 |
|  | Window 2 | 1582 / - / -; 8.78 | 1769 / - / -; 23 | 1838 / - / -; 34 | 13 | 10.55 | 2.4 |
|  | Window 5 | 1473 / - / -; 7.85 | 1779 / - / -; 26.5 | 1882 / - / -; 40.8 | 13 | 10.78 | 2.3 |
|  | Window 5, seeds only | 1466 / - / -; 7.56 | 1773 / - / -; 25.8 | 1869 / - / -; 39.5 | 11 | 5.32 | 2.3 |
| Cluster, polluter | Block | 89 / 243 / 349; 0 | 1400 / - / -; 18.6 | 1600 / - / -; 24.7 | 10 | 0.16 | 2.8 |
|  | Window 1 | 87 / 209 / 1600; 0.044 | 103 / - / -; 5.62 | 600 / - / -; 10.5 | 18 | 0.62 | 3.2 |
|  | Window 2 | 87 / 197 / 281; 0 | 88 / 485 / -; 0.104 | 95 / 1400 / -; 0.474 | 26 | 0.80 | 0.7 |
|  | Window 5 | 87 / 197 / 281; 0 | 88 / 353 / 673; 0 | 95 / 544 / 1081; 0 | 26 | 1.42 | 1.0 |
|  | Window 5, seeds only | 86 / 192 / 267; 0 | 87 / 320 / 653; 0 | 94 / 500 / 1073; 0 | 10 | 1.01 | 0.9 |
| Stand, polluter | Block | 107 / 306 / 435; 0 | 120 / - / -; 3.03 | 200 / - / -; 6.7 | 7 | 0.96 | 2.3 |
|  | Window 1 | 104 / 273 / 1255; 0.022 | 112 / - / -; 2.01 | 140 / - / -; 4.89 | 14 | 1.31 | 3.7 |
|  | Window 2 | 104 / 259 / 366; 0 | 104 / 320 / 866; 0.022 | 116 / 519 / -; 0.161 | 15 | 2.62 | 0.9 |
|  | Window 5 | 104 / 259 / 366; 0 | 104 / 317 / 518; 0.011 | 116 / 515 / -; 0.151 | 15 | 5.70 | 1.2 |
|  | Window 5, seeds only | 103 / 255 / 361; 0 | 103 / 312 / 503; 0.011 | 115 / 496 / 1141; 0.054 | 10 | 3.89 | 1.2 |

## Decision

"Window 1" has no overlap: it is one block per segment, where the product has two (key layer and
dependent layer). It separates two effects.

| With 10 ms bursts | Cluster | Stand | Bowl |
|---|---|---|---|
| p99 gain of one block per segment, ms | 39 | 37 | 29 |
| Further gain of coding across segments, ms | 0 | 4 | 12 |
| Airtime that window 5 saves by dropping all repair | 24 % | 22 % | 18 % |
| Its p99 then, against the block code with feedback, ms | +85 | +24 | -4 |
| Decoding CPU of window 2 / window 5, over the block code | 5 / 9 | 5 / 10 | 7 / 12 |

- Repair arrives sooner than the next segment, so feedback already does the window's job.
- The whole receive path takes about 0.45 % of a core ([receive-path.md](receive-path.md)), of a budget of 1 %.
  Window 2 would use up the rest, and window 5 exceed it.
- The window wins clearly with 200 ms bursts: up to 25 times fewer undecoded segments in the cluster.
  It still misses every wait target there, and 99.9 % in the stand and the bowl. In the overloaded
  bowl without feedback it is worse than one block per segment, because a lost segment takes its
  successors' repair symbols with it.
- Replays, recovery and the cache need self-contained generations, so both codes would have to stay.

Reconsider it if a fifth of the airtime matters more than CPU, or if real radios show long bursts.
Integration needs:

1. A fixed symbol size per rendition, and each segment's first symbol index in its manifest.
2. Stripes, quotas and feedback per stream range instead of per generation, and a window that
   restarts when the rendition changes.
3. A second window for key layers, or the loss of their priority and of key-only playback.
4. Checksums for a range, and the trial exclusions that the block code has for dependent errors.
   Without them, window 1 lost segments under pollution that the block code recovered.
5. A decoder that processes payloads in batches.

## Limits of the comparison

- The replay is open-loop. Repair frames answer the block code's deficits; the window would request
  fewer. "Quota only" bounds that saving. The block code was not retuned for a lower quota with feedback.
- A sender is assumed to hold the window's earlier segments, which favours the window. Recoded
  frames are charged their header and replayed as dense symbols in both codes; the window's recoder
  itself ran only in tests.
- One seed per trace. A p99.9 rests on 7 to 13 samples.

## Wrong guesses and findings

- I expected the large generation to fail. In the cluster, 14 % of phone-segments lack the *key*
  generation after the quota, and 4 % the dependent one. Without a key frame it has two symbols,
  whose frames leave together. It also takes 18 % of all data frames.
- 82 % of the recoded quota frames in the cluster were linearly dependent for their receivers: a head
  recodes before it has heard the other heads' stripes.
- The first recorder kept dependent symbols in a decoder of limited capacity, and then marked every
  later symbol as dependent. With 200 ms bursts in the cluster, the block code appeared to lose
  7.7 % instead of 0.9 %. The simulation's own 3.6 % exposed it. The cluster and the stand with
  200 ms bursts were recorded again; the other traces are from the first recorder.
- Tabulating the nibble multiples of a new pivot row, and skipping unchanged equations, together
  took window 2 in the cluster from 0.88 to 0.67 %.
