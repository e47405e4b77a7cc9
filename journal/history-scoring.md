# Checking and scoring a history

## Problem

Every figure and every promise is judged from `history.jsonl`. The judge must be able to fail, must not
share the phone's assumptions, and must handle 40,000 phones (104 MB per 30 s) and a three-hour match.

## One pass or two

| Option | Assessment |
|---|---|
| Load the history and query it | Simplest rules, but memory grows with the run: 6 million events for 300 s of the arena. Used only as a throw-away reference. |
| Count outcomes in the driver | `check` could not repeat the verdict, and each driver would need its own copy. Not built. |
| Stream each event through writer, checkers and scorers | Chosen. Outcomes are held until their deadline plus 100 ms, then joined with the phone's online intervals and dropped. |

Synthetic histories, one run each on a shared 32-core machine (load 11 to 19), serial collector:

| Run | Events | Size | Heap limit | Write, check, score | `check`, with JVM start |
|---|---|---|---|---|---|
| 100 phones, 60 s | 2,958 | 0.6 MB | 32 MB | 0.7 s | 0.9 s |
| 100 phones, 1 h | 183,498 | 36 MB | 32 MB | 1.2 s | 1.3 s |
| 100 phones, 3 h | 550,698 | 110 MB | 32 MB | 1.9 s | 2.3 s |
| 40,000 phones, 30 s | 560,028 | 104 MB | 128 MB | 2.3 s | 2.9 s |
| 40,000 phones, 300 s | 5,960,298 | 1,171 MB | 128 MB | 13.0 s | 17.7 s |

The reader builds a JSON tree per line (66 MB/s). A token-level reader would be faster, but would
duplicate the field validation that scenarios use, and reading is already far faster than simulating.

A separate in-memory script rescored 13 simulated runs with faults. `scored_count` and `full_share` were
identical in all; `wait_p99_ms` differed by at most 0.06 ms, the histogram's resolution.

## What the basic events cannot decide

- **Failover.** `fault` and `head_started` do not say whether a phone was still a head: after a planned
  handover, its crash would demand a replacement that nobody owes. They also do not say when a cluster
  has nothing to send or no candidate. Hence `head_lost` and `failover_clock`. The price is that the
  checker trusts the harness on these two; `failover_undecided_count` shows the losses left unjudged.
- **Clips.** `fetched` had no source hash to compare with. Hence `clip_published`.
- **Truncation.** Any prefix of a valid history is valid, so a killed run would pass. Hence `run_ended`.

## Readings of the promises

- A late `skipped` is a violation only if the phone-segment is scored: a resumed phone has to skip what
  it missed. A late `full` or `key_only` is a violation for any phone. This stricter half found the
  stale-manifest defect in [fault-campaign.md](fault-campaign.md); those segments were unscored.
- Order restarts after a crash or a switch, because a wiped phone cannot know what it played.
- A segment that is never published has no deadline, so no outcome is demanded. It scores as skipped.
- Recovery has no promised duration, yet a finite history needs one. The checker waits 30 s.
  `recovered_share` has no such allowance.

## Input handling

Scenarios are read from a JSON tree by accessors that carry the dotted path, rather than by data
binding: ranges, keys that depend on `action` or `shape`, and `null` as "off" would each have needed a
custom deserialiser. Of 48 resaved or mistyped variants of a scenario and 32 of a history, 37 gave the
expected result and 43 were refused with a message that names the cause; none was misread.
