# Replicating video with Raft

## Problem

A manifest may be published only when it and its segment are synced on a majority, within 100 ms of
the end of capture. A three-hour match is 5.4 GB per stream. The same code must run in virtual time
and repeat byte for byte. Phones skip a segment whose manifest is 2 s late, which bounds failover.

Reading the source of MicroRaft 0.9 showed five mismatches.

| MicroRaft | Consequence | What we do |
|---|---|---|
| The log is an array in memory | Video cannot be in it | Entries hold signed records; video is one file per segment |
| `flush` must block | An fsync would stall the relay of generations, and has no meaning in virtual time | `flush` returns at once; `RaftDriver` holds back votes, acknowledgements and the commit index |
| Heartbeats count in whole seconds | Failover would take over 1 s before the election starts | Its clock runs ten times faster: heartbeat 100 ms, timeout 500 ms |
| `nextIndex` steps back by one and never below `matchIndex` | A wiped follower never catches up under the same leader | Failure responses carry the follower's last index, and the driver rewinds |
| Exceptions in callbacks are only logged | A replica could skip an entry silently | We apply entries ourselves |

Its `Random` and `Clock` can be injected. It iterates over hash maps of endpoints, so the endpoint's
hash code is the replica id. Its one unseeded shuffle orders lifecycle listeners, of which we have
none. A test compares a digest of every message of two runs. The driver uses `RaftNodeImpl`, which
is not public API, so an upgrade must pass the fault tests.

## Options

Only the chosen design was built; the others were rejected by reasoning.

- **Video in log entries, with snapshots.** The snapshot would be the whole match, in memory.
- **File and entry in one fsync.** It saves 5 ms of simulated lag. But a power loss can then keep the
  entry and lose the file, so recovery must truncate the log at a missing file, and cannot tell that
  from a file that was deleted on purpose. On a real disk the two files need two fsync calls anyway.
- **File first, then the entry (chosen).** An uncommitted entry in a log implies a durable file.
- **Snapshots of the small entries.** Not needed: payloads stay on disk, and a restart with three
  hours of log took no longer than one with a minute (see origin-api-speed.md).
- **Deadline chosen after the commit.** Two leaders could then choose two deadlines. The leader
  instead added the median of its last three commit latencies before it proposed; that is now
  [limited to 20 ms](playout-deadlines.md#the-signed-deadline).
- **Clients that detect a dead leader.** Their timeout would add to the election. Publishers probe
  all replicas every 50 ms, and edges subscribe to all.

## Results

| Measurement | Result |
|---|---|
| Publish lag in `simulate`, fsync 5 ms, 12 Mbit/s, whole segments | 13 ms: two fsyncs and three hops |
| Three processes on one disk, whole segments at 4 Mbit/s, 5,400 in a row | p50 14.5 ms, p99 36 ms, max 460 ms |
| The same at 12 Mbit/s, 100 segments | p50 41 ms, p99 59 ms; on cold JVMs and an overloaded host, p50 79 ms, p99 118 ms |
| SIGKILL of the leader to the next acknowledgement, six runs | 601 to 677 ms |

## Wrong guesses

- An election timeout of 80 ms suited virtual time, but cold JVMs timed out term after term. It is
  now 150 ms plus five fsync durations.
- That change broke a latency test and exposed another fault: replicas that start together split
  their first vote. Replica *i* now starts no election for *i* timeouts.
- Holding back the commit index had a cost. If the leader's fsync finished last, followers learned of
  the commit only with the next heartbeat. See origin-api-speed.md.

## Election livelock on slow disks

After all replicas restarted with an fsync of 120 ms, some runs elected no leader for over 100 s. The
first guess, a timeout shorter than a vote's fsyncs, was wrong. The table shows the worst time from the
restart to a publication over 100 seeds; each row adds one change.

| Change | Link delays | fsync 200 ms | fsync 300 ms |
|---|---|---|---|
| None | equal | 7.7 s | 17.1 s |
| Cancel older election timeouts, which MicroRaft does not bind to a term | equal | 6.6 s | 3.1 s |
| Randomised exponential backoff | equal | 3.9 s | 3.1 s |
| The same | 1 to 3 ms | over 60 s | over 60 s |
| A voter starts no election for one timeout | 1 to 3 ms | at least 5.2 s | at least 8.0 s |
| Replica *i* retries 2*i* fsyncs later | 1 to 3 ms | under 5 s | under 7 s |

The main cause is the fifth row. MicroRaft does not reset a voter's election timer, so its pre-vote
can finish before the winner's first heartbeat and depose it, in every term. With equal delays the
heartbeat always wins: the change showed no gain, and was wrongly dropped until another seed of
origin-outage.json failed. That scenario now elects a leader in term 2.
