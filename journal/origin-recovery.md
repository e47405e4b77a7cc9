# Replicas that lose data

## Problem

Raft assumes that a replica never forgets. Let A and B hold a segment that C lacks. If B returns with
an empty disk while A is down, B and C elect a leader without the segment, and its number gets a
second hash.

## Options

| Option | Verdict |
|---|---|
| Remove the replica and add it back as a learner | Needs a working majority and an operator, and does not notice an old disk |
| After every restart, wait for both peers | Safe for any disk, but two replicas that return from a power loss could not resume without the third |
| Trust every disk that parses | Loses data on a restored backup or a truncated log |
| Wait for both peers only on evidence (chosen) | Evidence is an empty or corrupt log, a peer that saw a longer log, or `--restored` |

The log file only grows, so its size is a counter that peers can remember. One case remains. If the
only reachable peer never saw the newer log, an old disk cannot be told from an ordinary restart.
`--restored` closes it, and docs/origin.md states it.

An untrusted replica takes the highest term of its peers and records a vote for itself in it. We
first meant it not to vote at all until it had caught up. Then the only intact replica beside two
empty ones could never be elected. So it supports a candidate whose log ends no earlier than any
peer's did at the restart. That rule also covers the first start, with no bootstrap flag.

Each log record stores how much of the file was durable when it was written. An invalid frame is
corruption if a later record says that it had been durable, and otherwise a torn write.

## Can the tests fail?

We removed one safeguard at a time and counted failing test cases.

| Removed | Directed cases | Campaign cases, of 61 |
|---|---|---|
| Followers acknowledge after the fsync | 2 | 0 |
| The leader counts its copy after the fsync | 3 | 0 |
| Followers need the file before the entry | **0**, then 1 with a new test | 0 |
| Untrusted disks | 6 | 0 |
| The minimum log for a supported candidate | 1 | 12 |
| Rewinding a wiped follower | 2 | 7 |
| Segment tokens | 4 | 39 |
| The limit on signing time during a rotation | 1 | 0 |

The short random campaign alone would have missed five of the eight. With all safeguards, 1,500
seeds of 40 s of faults each pass.

## Bugs found

- A manifest signed while a key rotation was stalled for over 10 s carried the old key with a date
  past its validity. No phone could ever have verified it. Found by reading; signing times are now
  capped while a rotation is pending.
- Removing a stopped stream let its running publisher create it again, not stopped.
- Jazzer found that a log with valid checksums and inconsistent terms was reported as a write
  failure. Terms are now checked on load.
