# Replicas that lose data

## Problem

Raft assumes that a replica never forgets. Let A and B hold a segment that C lacks. If B returns with
an empty disk while A is down, B and C elect a leader without the segment, and its number gets a
second hash.

## Options

| Option | Verdict |
|---|---|
| Remove the replica and add it back as a learner | Needs a working majority and an operator, and does not notice an old disk |
| Trust every disk that parses | Loses data on a restored backup or a truncated log |
| Wait for both peers only on evidence: an empty or corrupt log, a peer that saw a longer log, or `--restored` (release 0.1.0) | If the only reachable peer never saw the newer log, an old disk looks like an ordinary restart. On real processes, five segments got new hashes, a cut vanished, and the intact replica discarded its history. |
| Let a peer that kept running confirm the position | No proof. C cannot tell "A was down and B restarted" from "A and B committed while I was cut off, then B was restored". `OldDiskTest` has this case. |
| Ask publishers and edges for the highest position | Evidence, not proof: they can be cut off with C, and nobody witnesses an operator's cut. Proof would put them on the commit path. |
| The two survivors agree to exclude the third, which makes each a valid witness of the other | Sound, but if the third was only cut off and returns as a survivor fails, two healthy replicas stall, which plain Raft tolerates |
| Compare the log's inode and change time | Misses block-level snapshots |
| After every restart, wait for both peers (chosen) | Safe while any replica that stored an entry keeps its disk |

The last four rejections are by argument; none was built.

The price is availability after two faults. One failed replica costs nothing new, and a restart beside
two running peers still takes under 150 ms of virtual time. But a replica that restarts while another
is down or cut off waits for it, so after a power loss all three must return. The operator can start
the lost replica empty, or pass `--disk-is-current`, which restores the rule of 0.1.0 for one start.

Two old disks, or that flag on an old disk, can still fork the history. Each replica therefore logs
its commit index, without an fsync of its own, and exits when a leader contradicts a committed entry.
A forked majority can reuse a term, so append requests also carry a checksum of the log's prefix.

The campaign now restores old disks. With the rule of 0.1.0, 9 of its 61 cases fail. With the new rule,
1 of 1,000 seeds failed (65): the restored replica reported that it had caught up before it had
fetched the segment files, and the next disk loss took the last copy. Every restart now waits for
the files, which leaves `--restored` without a job. A later seed showed the same loss when the one
reachable peer lacked a file and its holder was paused; now only an answer from both peers excuses a file.

A restarted replica takes the highest term of its peers and records a vote for itself in it. We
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
