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

# Second round: two healthy replicas that publish nothing

With one replica lost, any restart of a second stopped the match until an operator acted. Let A be lost, B restart, and C run.

| Option | Verdict |
|---|---|
| C vouches if it led throughout | No proof. C sees the same if it was cut off, A and B elected a leader and committed, A died, and B came back on an old copy. "Nobody else led" is what C cannot know. |
| Edges and publishers report the highest position that they saw | No proof either: they can be cut off with C while an operator or a new publisher writes to A and B. To close that, no result may leave until a known witness has seen it, and the origin then stalls when its witnesses die with a replica. |
| B's port refused connections within C's lease | Proves B's death only if nothing else refuses; a firewall or a proxy does. |
| Promises between B and C, in the status messages | Sound, but needs its own durable state and sequence numbers against stale messages. |
| **B and C exclude A with a log entry** (chosen) | The same promise, ordered and made durable by Raft. It covers a restart of the leader, of the follower, of both, and an empty disk, with no client running. |

Only the last was built. A leader whose log holds an exclusion sends that replica no entries until the inclusion is committed, so every commit
in between is on both others. A log that is current and still excludes A therefore proves that A has nothing newer. C's log is current if C has
caught up. If both restarted, both logs must say so, because one may be old. The rule applies to leaders only: a first draft made every replica
ignore the excluded one, and a replica that catches up through an old exclusion would then ignore its own leader.

The first round rejected exclusion for its cost, which remains: if A was only cut off, and C fails before A returns, A and B stall, where plain
Raft would go on. Two things make that rare. A replica whose port refuses connections is excluded after 200 ms, at no cost, since after a restart
it needed both peers anyway. A silent one gets 5 s, which is a guess at the longest ordinary pause. Safety depends on neither timeout. In the stall, `status`
prints the command. Two replicas that fail within that time, of which one never returns, still need the operator; by the first two rows nothing can prove that case.

`--disk-is-current` on one survivor gave no leader, because the other still waited. The flag now travels in the status and holds for both.

The campaign got a variant in which crashed and cut-off nodes refuse connections, so that exclusions happen all the time. 800 seeds pass.
We again removed one safeguard at a time. The campaign's 20 default seeds noticed none of the five, so the directed tests carry them.

| Removed | Failing directed cases |
|---|---|
| The leader sends nothing to the excluded replica | 1 |
| The same until the inclusion is committed | 1 |
| The witness's log must exclude the silent peer | 3 |
| After two restarts, both logs must | **0**, then 1 with a new assertion |
| An answer confirms only its request (below) | **0**, then 1 with a new assertion |

On three processes, with the third killed, a restart of the second to the next acknowledgement took 3.0 to 4.0 s in six runs at a load average of 24 to 46, mostly the JVM's start.

## A diverged follower crashed the leader

The first guess was an answer to an earlier leader in a reused term. The cause was in MicroRaft: a follower answers any request that starts below its
commit index with that index, without comparing logs. Our heartbeat starts at 0. So the intact replica confirmed an index beyond the end of a forked leader's
log, and with a longer log that leader would have counted it towards a commit. An answer now confirms at most the end of its request.

With the status message's new layout, the fuzz test's seeds also hit a request with index 0 and a non-zero term, which stopped a replica as "diverged".

## Backups that are provably whole

One stopped replica cannot tell the end of the match from its own. A clean shutdown is no proof (SIGTERM at half-time), nor is the absence of publishers.
Asking the peers fails when they are stopped, which is the normal case. Three things are proof:

- **A seal.** A stopping replica leaves Raft, says so, and waits up to 500 ms. If a peer has stopped too, with a log that ends no later, a majority is
  final and this log has all its commits. The second and third to stop seal at once; the first only if another follows within that time.
- **An open exclusion** of another replica: nothing was committed without this one.
- **Two replicas' directories:** the newer log, by Raft's election rule.

The cost: stopping replicas one by one and backing up the first is now refused, with the remedy in the message.

Two empty directories beside a full one looked the same after `match new` on two hosts, after a restore, and after two disk losses. `match new` now leaves
the retired match's id, and the replica will not copy that match. A bare "expect a new match" marker would strand a replica that crashes before it joins the new one.
`match restore` leaves a marker that overrules it, because restoring the match that was just retired must work.
