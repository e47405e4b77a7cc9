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

## What remains

| Part | kB per phone |
|---|---|
| Packed generations; `SegmentState`; sorted arrays | 44; 43; 9 |
| `MemoryContentStore`; `ContentIndex` | 39; 20 |
| The generations of the last 4 to 6 s | 56 |
| Symbol buffers and matrices | about 65 |

In 28 blocks at 80 MHz, phones overhear more generations than they complete, and the unpacked ones take 87 kB. Neither the full bowl nor the stadium was measured here.

The next steps, by gain: one array of packed bytes per stream in place of a `SegmentState` and a byte array per segment (about 45 kB);
a simulated store that shares its table of contents between phones (30 kB); `Need` and `RelaySelector` only for incomplete generations (12 kB).
