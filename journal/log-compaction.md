# A compacted log beside the log

## Problem

The origin took no video after 2,000,000 entries, which 16 streams of 200 ms segments fill in 6.9 hours. Each entry was an object on the heap, and each start parsed and applied all of them,
listed the directory three times, and looked for each segment's file: [30 to 48 s after 4 hours](commit-cost.md#a-full-match). The target is 12 hours, and a restart within 10 s.

## Options

| Option | Verdict |
|---|---|
| Raft snapshots that replace the log | Not built. Two thirds of the log are segments' descriptions, which stay needed, so a snapshot would copy them. Quarantine, merging, receipts and backups all rest on one append-only file, and a bad snapshot would lose data. |
| A snapshot of the state, as a cache | Not built. It needs a serialiser for each of about twenty state classes, and writes 140 MB on the replica's thread or copies it. |
| **An append-only file of summaries, as a cache** | Chosen. Entries with only a live segment or deadlines shrink from 400 to 52 bytes per segment, including their offsets. They pass through the same code as entries, and all others are read from the log. |

Each block has the CRC-32C of its range of the log. A start therefore still reads the whole log and finds any damage, and a wrong cache cannot be used. That costs under 0.7 s for 1.4 GB.

Three other costs grew with the match:

- **MicroRaft's log** now holds about a thousand entries. Its snapshots are empty, and where it would send one, the driver sends entries from the file. The log's own index has 12 bytes per entry instead of about 100.
- **Looking for each file.** An entry is compacted only when its file is durable, so the start skips that, and a background check finds files that were deleted from outside.
- **Listing the directory**, for markers and for files that a power loss had left under their temporary names. Both are now looked up by name.

## What failed

- The driver first sent any entries from the file, also the new leader's first. MicroRaft counts its own copy of an entry only after it has sent that itself, so the leader never committed.
  With blocks of 8 entries, 14 of 187 existing fault tests found it. The driver now stops at the snapshot's index.
- Each block first waited for a sync of its own: 16 blocks a second, or 7 minutes for 12 hours. One sync now covers the backlog, which takes 93 s beside 16 live streams.
- With blocks of 8, `StreamPriorityTest` misses its limit by one segment on disks that sync 12 files a second, because every other sync has one more file. The other 827 cases in virtual time pass.

## Results

`benchmarks/run restart` writes 12 hours of 16 streams (3,456,000 segments of 100 bytes, one rendition, a log of 1,389 MB), cuts 2,000 clips, and kills replicas while all 16 streams go on.
Two runs of three restarts each, on 24 cores, with the files in memory (tmpfs). Seconds from the kill:

| | Target | Run 1 | Run 2, with the direct buffer |
|---|---|---|---|
| A follower, until it is healthy and serves old video | 10 | 6.3 to 6.9 | 6.3 to 6.8 |
| The leader | 10 | 6.5 to 8.0 | 6.4 to 6.6 |
| All three | 10 | 8.4 to 8.7 | 8.2 to 8.3 |
| All three, until each of the 16 streams has saved new video | 10 | 8.7, 8.6, **11.7** | **11.0**, 8.3, **10.6** |
| All three without a compacted log | | 68 | 64 |

The roofline is about 3 s: 2 s to start the JVM and the HTTP server, and 0.5 s each to read the log and to fill the indexes. On 4 cores, one replica alone takes 0.6 s until it opens the log, 0.7 s to check it, 0.5 s for its keys,
and 2.5 s to replay it while the JIT compiles: 4.5 to 4.7 s, with 284 MiB of heap. Computing the checksum in a direct buffer gained 0.6 s of that. From a virtual disk, with the page cache evicted, it took 4.7 and 4.9 s.
All three on 4 shared cores took 15 s.

The misses were not traced. By reading, an outage of over 6.4 s fills each publisher's window of 32 segments, so `CommitScheduler` finds the top streams delayed, and the others then share one segment in flight although the disks are idle.
In virtual time, 15 streams with a backlog of 8 s and 0.4 s of slow syncs took 9.2 s to catch up. The limit now doubles with each round of commits that take under 100 ms, and they take 0.5 s.
**The benchmark has not run since.**

With blocks of 2 to 21 entries, 600 seeds of the fault campaign and 200 of the linearizability test pass. A directory of 3.5 million files was not tried on a disk's file system, nor was a backup or the rebuild of an empty replica at that size.

## Costs

- The log is not shortened: 1.4 GB for 12 hours of one rendition. The cache adds 13 %.
- A replica without the cache starts as slowly as before. Backups lack it, and an empty replica still copies every entry and file.
- A file that was deleted from outside is found when it is read, or within 72 minutes of a start after 12 hours, instead of before the replica is healthy.
- A temporary file whose entry never committed stays.
- The restart still grows with the match, by about 0.25 s per hour of 16 streams.
