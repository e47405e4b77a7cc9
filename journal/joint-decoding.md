# Cheaper decoding, ranks and links

## Problem and method

Profiles before this work: coding and matching were 61 % of the simulating thread in `cameras-stand.json` (22 s), and 30 % in a small match day
(1,500 phones in 15 blocks, 200 ms segments, 26 s, one payload phone per block).

The machine, an Intel Xeon with JDK 17, had a load average of 30 to 130 on 32 vCPUs, and CPU times of one build varied by a factor of 1.4.
Figures are therefore **profiler samples per 100 samples of the unchanged code** of the same run, from single runs. That ratio still
moves by about 10 % with the load. Each change left `history.jsonl` identical in these two scenarios or in four with pollution, which cover both segment
durations, a clip and both payload modes.

A typical system has one generation of 60 symbols, mostly coded, and 2 to 20 window symbols. Some of those span ten complete generations.

## Window systems

| Change | Cameras | Small match day |
|---|---|---|
| Before: each symbol is copied into a wide row, and each window subtracts its complete generations | 75 | 16.1 |
| In place: `JointVectors` is a view, and `JointDecoder` subtracts all complete generations in one product | 61 | 12.6 |
| Also projecting onto each tracked null space (`11dada1b`, removed) | | 15.7 |
| Also the bucket kernel (`99075abd`, removed) | 60 | |

The copying path remains for a failed hash, because it locates wrong symbols. Both select the same pivots.

**Wrong guess: null spaces.** A buffer that holds recoded symbols already tracks its null space, so I expected the joint rank to be almost free. But
after four batches a buffer tracks a null space of any dimension, and projecting 50 symbols onto 50 vectors costs more than eliminating.
A second version (`9ac68d1c`, removed) projected only with four or more coded symbols per dimension. On campaign seed 5, with 2 s segments,
it gave 21.4 against 20.5, side by side. I did not find out why.

## The bucket kernel (removed)

Tables do not pay for 300 sources and 4 targets. Pippenger's method reads each source twice per target, and needs none. Medians of 60 interleaved
rounds in one process, in microseconds, with 1,376-byte symbols:

| Sources, targets | Tables only | With buckets, and two passes less per target |
|---|---|---|
| 60, 1 | 16.9 | 11.4 |
| 60, 50 | 226 | 216 |
| 300, 1 | 85 | 45 |
| 300, 4 | 160 | 108 |
| 300, 12 | 347 | 287 |
| 300, 30 | 695 | 697 |

The simulation did not confirm it. With 200 phones and four cameras, side by side, all decoding took 95 with the final selection rule (`92043e03`) and 88 without buckets.

I had counted passes and predicted 1.75 times at 12 targets. A bucket pass reads four rows from L2 and takes 83 ns, against 60 ns for a table pass.
Both kernels seem bound by L2. `-XX:ObjectAlignmentInBytes=64` gains another 20 % here, but would inflate every object.

## Decryption

AES-CTR was 14.7 % of `benchmarks/run receive-path` with 200 ms segments. HotSpot uses the vectorised intrinsic only once its caller is compiled, after thousands of
calls, and a phone made two per segment. With updates of 1 KiB it is 1.7 %. The first round showed no gain.
With this and the decoding in place, the whole path took 0.77, 0.97 and 0.85 % of a core, against 1.03, 1.19 and 0.92, side by side under the profiler.

Not done: the disk store's reads are 5 % of that path, and its writes 11 %. Ed25519 is 7 %, and SHA-256 7 %.

## The channel

In a trace of 900 phones, 64 % of the transmissions followed one of the same sender, power and fading block within 5 ms. A receiver bank now copies that signal's powers
and masks. `benchmarks/run channel 192`, whose traffic has more control frames, took 58.6 and 58.3 s against 66.7 and 66.7 s side by side, with equal totals.
The rest is flat: error integration 12 %, the random gains 9 %, the sums of powers 9 %.

## Together

With the [matching table](window-matching.md), decoding in place and the decryption, 22 s of the cameras took 337 against 370 s of user time, side by side, once.
The compiler's threads are included.

## What is left

- On campaign seed 5, ranks cost 47, of which 27 keep the deficit exact while recoded symbols arrive.
- The exact rank is still an elimination, at two table loads per word. Phones lose different symbols, so they share no determinant, and GF(256) has no
  homomorphism to a smaller field that would give a cheaper exact test.
- One product over the coded and the known symbols would save about 2 % of the cameras. It makes the elimination wider, so it loses for long generations.
- Encoding at the edges was 1 % of the small match day, and is unchanged.
