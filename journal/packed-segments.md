# Packing finished segments

## Problem

`goal-bowl.json` filled 24 GB after 16 of its 50 s. A class histogram of four blocks of `goal-stand.json` (405 phones, the same streams and clips, `--payload sample`)
showed why: at the end, each phone held 980 segments of two generations, at 2.2 kB each. About 0.75 kB of that was its own copy of the manifest, and the rest repair state,
map entries and boxed keys. The target is under 350 kB per phone, of which the segments can have about 200 kB: a tenth.

## Options

| Option | Verdict |
|---|---|
| A library's primitive maps | Not built. A linked open-addressing map takes 20 bytes per slot, or about 40 per entry, and two of them per generation would take 160 kB. |
| A small `GenerationState` whose repair state is dropped when it is finished | Not built. It adds a pointer to every frame's path, and it needs a proof for each of 20 fields that no rule reads it later. Some do: a replay of old video reads the frame counts. |
| Pack an idle segment's generations without loss, and unpack them on a lookup | Chosen. No rule and no field access changes, so the history stays identical. |
| Pack after 1 s instead of 4 s | Not built. Windows reach back 28 generations, and a head without stripes recodes the last 4 s, so segments would alternate between the forms. |

Packing replaces objects, so a class that keeps a `GenerationState` between calls registers a `ReferenceSource`, and the pass of each second skips what it lists.
Reference counts would need a hook at each removal from a queue. A segment also stays unpacked while it has a buffer, a pending request or no manifest.

## Results

The same scenario. "Own" is what only one phone reaches in a heap dump at about 46 s, averaged over members and heads. Every row has the same `history.jsonl`.

| Change | Gain by itself | Heap or own bytes after it |
|---|---|---|
| Before | | 883 MB of heap at 855 segments per phone |
| Packing, `LongMap`, sorted arrays per stream, quotas linked through the segments; and one parse per transmission, which shares a manifest among its receivers | Packing about 1.25 kB per segment, and the shared parse about 0.7 kB, by the histograms | 377 MB of heap at 891 segments; 385 kB own at 921 |
| Overheard replay requests updated in place | 15 kB to 6 kB | |
| No keys in the index of written content | 40 kB to 24 kB | 350 kB own at 889 segments |
| `ContentEngine.internRecord`: the emulator's phones keep one instance of each verified record | 24 kB own, nearly all of it the heads' parses, and about 8 kB shared per transmission | 320 kB own at 893 segments |

About 210 MB of each heap does not depend on the phones: the video, the servers and their simulated disks.

00bd1be4 and 5a45fab9 (packing, and no boxing in the playout's timer), side by side on two cores each of a busy machine, one run: 174 and 165 core-seconds,
and 2.6 and 1.4 s in the collector's pauses. A gain of 5 % is within the noise of that machine. The memory, not the CPU time, is the result.

`pollution.json`, `rejoin.json`, `old-replays.json` and `shadowed-members.json` also kept their histories through the packing.

A record is interned only after the phone has verified it. Interning at the parse would be simpler, but `RecordQueue` compares instances,
so a head would then drop a second delivery of one record, and the history would change.

## Forgetting instead of packing

`goal-bowl.json` then held 13.4 GB after 32 s, and grew by 0.3 GB a second: too much for a heap of 20 GB. `goal-stadium.json` held 34 GB after 30 s. The stadium's histogram at about 22 s had,
per phone, 500 segments, 240 unpacked generations, 250 `ByteBuffer`s around recoded symbols, and 15 null spaces, each in a matrix of twice its size with its own scratch tables.

The table above rejects dropping the repair state, because some rules read it later. Going through them showed that only three things matter after 4 s without a frame or a stripe:
whether the content was verified, whether the phone was a head for it, and the time of the first symbol, from which a clip estimates its rate. A segment now keeps one value of each,
and its generations are rebuilt from the manifest. Frame counts are only compared with earlier readings while a reference source holds the generation. The known relay is lost, and found again by an offer.

| Change | History | Gain by itself |
|---|---|---|
| Recoded symbols in two arrays | Identical | About 13 kB per phone in the stadium, computed from its histogram |
| A null space keeps only its words | Identical | 7 kB per phone of `long[]` |
| No packed bytes | Identical on 10 seeds of `goal-stand.json` with 124 phones, and on `rejoin.json`. `old-replays.json` changes: clips start after 571 instead of 796 ms, and `tower_copies` is 1.178 instead of 1.170, on one seed. | 400,000 arrays and 42 MB, or 56 kB per phone |
| `-XX:ObjectAlignmentInBytes=16` for heaps of 32 to 63 GiB, which keeps references compressed | Identical | Not measured |

The middle rows are from a ring of about 750 phones with the bowl's four cameras, after 29 s. Together they lowered its heap from 309 to 259 MB.

## What remains

| Part | kB per phone |
|---|---|
| `SegmentState`; sorted arrays | 50; 9 |
| `MemoryContentStore`; `ContentIndex` | 39; 20 |
| The generations of the last 4 to 6 s | 56 |
| Symbol buffers and matrices | about 65 |

In 28 blocks at 80 MHz, phones overhear more generations than they complete, and the unpacked ones take 87 kB. 

The next steps, by gain: arrays per stream in place of a `SegmentState` per segment (about 35 kB);
a simulated store that shares its table of contents between phones (30 kB); `Need` and `RelaySelector` only for incomplete generations (12 kB).
