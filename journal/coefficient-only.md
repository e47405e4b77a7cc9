# Coefficient-only phones

## Problem

A 30 s arena run decodes about 1.8 million generations. With 147 of 220 symbols coded, one takes
1.7 ms or more with payloads and 0.18 ms on coefficients alone: over 3,000 against about 330
core-seconds. The shortcut must not change any result, also under pollution.

## Options

| Option | Assessment |
|---|---|
| Count distinct symbols | Free, but wrong for recoded symbols, and a symbol early for 1 generation in 255. Kept for parameter searches, with exact rank once a recoded symbol is held. |
| Exact rank plus a taint flag per symbol | Needs a second model of pollution recovery, which could drift from the real one. Not built. |
| Exact rank, and a real buffer from the first wrong symbol | Chosen. Correct symbols are determined by their vectors, so they can be re-encoded when needed. |

These phones transmit real payloads, computed from the content that an edge registered. Payload
phones therefore decode and hash what coefficient-only phones send.

## Checks

- A property test feeds one random sequence of source, dense, recoded, duplicate and damaged symbols
  to both buffers and compares every result, recoded bytes included.
- `stand.json` for 16 s, with one head polluting 30 % of its symbols from 9 s, ran with 1,000 and
  with 10 payload phones. All `played` events were identical apart from `sha256`, as were the air
  bytes and the 3,815 polluted generations. Wall time was 112 and 82 s on one loaded thread.

## A wrong guess

I expected the comparison of each frame with the true content to be negligible, because a cache
shares it between receivers. All worker threads reach a new frame in the same window and miss
together, which took 9 % of an arena profile. Scenarios without pollution now skip it.
