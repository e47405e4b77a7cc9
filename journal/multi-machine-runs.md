# Runs on separate machines

## Method

The machines were AMD EPYC (family 26) virtual machines with 4 GiB per vCPU and OpenJDK 17.0.15. Their
network had an MTU of 1,500 and a round trip of about 3 ms, through tunnels that use the machines' own
CPUs. Equal machines differed in speed, and other tenants took up to 1.4 of 8 vCPUs. Each row is one run,
and the protocol changed between commits, so small differences mean nothing. All runs are listed.

Distributed runs used the commands of docs/emulate.md on seven machines: the medium (8 vCPUs), the origin
replicas (2), the edges (2) and four phone hosts (4 or 8 each). `--delay-us` was 5000. The first run
used 2500, and a third of its frames arrived late. Peak CPU and memory are those of the whole machine,
sampled from /proc each second. Mean cores are the sum of the report's `cpu_cores`.

**Every report with 2 s segments says `kept_up: false`;** [later runs](#200-ms-segments-on-nine-machines) kept up. Even in passing runs, 9 to 31 % of receptions on seven machines,
and 58 to 88 % on one, waited over 20 ms. `collision_share` was 0.04 to 0.11 in those runs.

## stand.json on seven machines

Targets: `full_share` >= 0.999, `tower_copies` <= 0.3, `control_airtime_share` <= 0.05, no violation.
With faults, one host gets SIGKILL at about 24 s, while all phones watch, and stays down. Another is
partitioned at the same time for 15 s. Phones are unscored while their host is silent.

| Commit, seed | Host vCPUs | Faults | Full | Tower | Control | Violations | False takeovers |
|---|---|---|---|---|---|---|---|
| eca630a, 1 | 4 | no | **0.719** | 0.182 | 0.018 | **1,142** | 751 |
| f497566, 1 | 4 | no | **0.640** | 0.185 | 0.017 | **4,343** | 856 |
| 936de7e, 1 (fix 1) | 4 | no | 1 | 0.172 | 0.016 | 0 | 189 |
| 936de7e and fix 2, 1 | 4 | no | 1 | 0.161 | 0.015 | 0 | 0 |
| cdccf14, 2 | 4 | no | 1 | 0.162 | 0.017 | 0 | 0 |
| 6b41276, 3 | 4 | no | 1 | 0.162 | 0.019 | 0 | 0 |
| b589832, 1 | 4 | yes | **0.973** | 0.227 | 0.014 | **473** | 60 |
| 6cabd3f and fixes 3 and 4, 1 | 4 | yes | **0.975** | 0.252 | 0.016 | **391** | 67 |
| 217a69d, 1 | 8 | yes | 0.99994 | 0.221 | 0.018 | 0 | 176 |
| 6b41276, 2 | 8 | yes | **0.9986** | 0.224 | 0.019 | **24** | 173 |
| 6b41276 with a larger heap limit, 2 | 8 | yes | 1 | 0.226 | 0.020 | 0 | 88 |
| 6b41276 and fix 5, 2 | 8 | yes | 1 | 0.217 | 0.023 | 0 | 46 |
| 6b41276 and fix 5, 1 | 4; partitioned host 8 | at 28 s | 1 | 0.212 | 0.016 | 0 | 47 |

1. **Reconnection at time 0.** No video left the edges for 6 s. Each phone's first start closed the
   connections that had been opened for it, so the run began with 1,000 TLS handshakes. Loopback uses
   no TLS, and the namespace test has only 60 phones. The slow edge also removed 972 heads as silent,
   and replacing them collapsed the tower; 64a1d78 and c3faf07 address that.
2. **Wrong warm-up.** After the simulated warm-up, C2 was busy for another 20 s in the phone process.
   The JVMs now also run up to 30 s of the real scenario, and then discard all nodes and disks. That
   adds about 30 s to a run of 1,000 phones.
3. **Failover accounting.** Twenty violations were heads of clusters that had lost every phone. The loss
   was dated to the host's last report, but the failover clock stopped only at the detection, 2 s later.
   Both now have the same date. A cluster with one phone left is timed as before: at most 597 ms here.
4. **Recovery needs CPU.** After the partition, 250 phones fetch eight segments each beside the live
   stream. Their host went from 1.6 to 3.6 of 4 vCPUs and fell 4.6 s behind; in that run, no other host's
   phone missed a segment. A fourth member thread, aligned rows and 10 instead of 6 MB of heap per phone
   did not fix it. This is not solved: the later runs give that host 8 vCPUs.
5. **One sender thread.** On 8 vCPUs, senders' timers still ran 1.0 to 1.6 s late in runs with recovery. My
   first guess was garbage collection. The run with a larger heap limit passed, but by chance: its log shows
   180 MB live and one full collection of 107 ms, so the change was reverted. A host of 250 phones had one
   sender thread, which probably waited for the locks of decoding phones. With three, the worst delay was
   70 and 151 ms, and `recovered_share` rose from 0.88-0.98 to 0.99-1. The runs end 17 to 21 s after the
   partition, less than the 30 s after which an unanswered request is a violation.

### Independent review of fix 3

Fix 3 (71acd6a) changed a measurement after a failed run, so it was reviewed separately.

**Verdict: it is a correction, not a relaxation, but it is too lenient in one other case.** By definition, the
failover clock runs only while the cluster has a phone with a working radio and tower link. When one action
takes a whole cluster, no such phone exists from the time of the loss; the 2 s were the harness's detection
delay. The limit is unchanged, and a cluster with one working phone is still timed from the fault
(`LateDetectionTest`).

- The stop takes the date of the current action, even if the cluster's last candidate failed later and was
  recorded first. In a `HarnessFixture` run, nine phones including the head were lost at 5 s and detected at 7 s,
  and the tenth at 6.5 s. The report gave 0 ms and no violation; with immediate detection it gave one violation.
  The stop now takes the latest time at which any phone of the cluster stopped working. The case
  needs a loss from outside the scenario, so `simulate` is unaffected.
- The runs above lost two hosts at about the same time. With 250 phones per host, clusters 2 and 7 each span two
  hosts. If both hosts of such a cluster were lost, its failover time can be short by the interval between the
  losses. Their histories were not examined for this.
- The heads of a wholly lost cluster are no evidence of failover. Only clusters that keep a phone are.

## 1,000 phones on one machine with 8 vCPUs

stand.json. The limit is 8 cores and 16 GiB. Every run used all 8 vCPUs in its busiest second.

| Commit, seed | Full | Tower | Control | Violations | Mean cores | Peak GiB |
|---|---|---|---|---|---|---|
| eca630a, 1 | **0.598** | 0.259 | 0.015 | **7,602** | 7.1 | 8.2 |
| f497566, 1 | **0.610** | **0.361** | 0.014 | **9,214** | 7.5 | 8.2 |
| f497566, 1 | **0.729** | 0.201 | 0.014 | **4,374** | 6.4 | 8.3 |
| 936de7e and fix 2, 1 | 1 | 0.163 | 0.017 | 0 | 6.7 | 8.2 |
| Same, generations of 105 kB\* | 1 | 0.166 | 0.014 | 0 | 6.4 | 10.3 |
| Same, objects aligned to 64 bytes\* | 1 | 0.162 | 0.018 | 0 | 5.6 | 10.2 |
| Same, C2 only for codec, hashes and queues\* | 0.99996 | 0.168 | 0.033 | 0 | 7.0 | 10.3 |
| b589832, 1, aligned | 1 | 0.162 | 0.015 | 0 | 6.3 | 8.0 |
| b589832, 1, profiled | 1 | 0.166 | 0.014 | 0 | 6.7 | 8.2 |
| b589832, 1 | 1 | 0.162 | 0.017 | 0 | 6.0 | 8.1 |
| 217a69d, 1 | 1 | 0.162 | 0.023 | 0 | 6.7 | 12.0 |
| cdccf14, 1 | 1 | 0.162 | 0.021 | 0 | 6.8 | 12.1 |
| cdccf14, 2 | **0.978** | 0.169 | 0.021 | **470** | 7.1 | 12.1 |
| cdccf14, 3 | 1 | 0.163 | 0.025 | 0 | 5.7 | 12.1 |
| 6b41276, 2 | 1 | 0.163 | 0.019 | 0 | 6.9 | 12.1 |
| 6b41276, 4 | 1 | 0.162 | 0.017 | 0 | 6.4 | 11.9 |
| 6b41276, 5 | 1 | 0.164 | 0.020 | 0 | 6.7 | 12.0 |

\* With the servers' heaps touched in advance, which was not kept. One more run of f497566 was only profiled.

There is almost no CPU headroom: on the slowest machine, one run built up a backlog from 34 s on. Alignment
saved 0.3 phone cores on each of two machines and was kept.

Wrong guess: Java Flight Recorder attributed 65 % of the phones' samples to decoding, so halving the
generations should have saved 1.5 cores. It saved about 0.3. That profiler omits JVM stubs. In goal-rush,
async-profiler gives decoding 41 %, SHA-256 13 %, rank 8 %, garbage collection 7 % and CRC 3 %.

## goal-rush.json

Targets: full >= 0.999, clip start p95 <= 2,000 ms, stalls <= 0.01, complete = 1, tower <= 0.4.

| Machines | Commit, seed | Full | Start, ms | Stalls | Complete | Tower | Violations | Peak GiB |
|---|---|---|---|---|---|---|---|---|
| 1 | eca630a, 1 | 0.105 | infinite | 0.122 | 0.563 | 0.390 | 19,121 | 8.6 |
| 1 | 936de7e and fix 2, 1 | 0.832 | 10,443 | 0.096 | 1 | 0.223 | 3,830 | 10.5 |
| 1 | Same, generations of 105 kB | 0.665 | 20,555 | 0.177 | 1 | 0.256 | 7,565 | 10.5 |
| 1 | b589832, 1, aligned | 0.493 | 29,810 | 0.228 | 0.974 | 0.272 | 11,581 | 8.3 |
| 1 | b589832, 1, profiled | 0.860 | 13,094 | 0.105 | 1 | 0.220 | 3,152 | 8.4 |
| 1 | cdccf14, 1 | 0.442 | 58,182 | 0.026 | 0.975 | 0.324 | 12,638 | 12.3 |
| 1 | cdccf14, 2 | 0.973 | 5,010 | 0.097 | 1 | 0.179 | 545 | 12.3 |
| 1 | cdccf14, 3 | 0.415 | 46,342 | 0.291 | 0.968 | 0.376 | 13,238 | 12.3 |
| 7 | 6cabd3f and fixes 3 and 4, 1 | 1 | 2,730 | 0 | 1 | 0.163 | 0 | |

It does not fit in 8 vCPUs: the backlog starts with the first replay. On four 8-vCPU hosts the phones used
11.4 cores on average, and only the start time missed. That miss is not caused by lag alone: `simulate
--payload sample` gave 7,636 ms at 217a69d. A second distributed run was cancelled before time 0.

head-churn.json with one process per phone also misses. On one 8-vCPU machine (b589832) it gave full 0.365,
tower 1.70, failover 911 ms and no violation. On four 4-vCPU hosts (217a69d) it gave 0.914, 1.62, 434 ms
and 10 violations, with stalls of up to 4 s that were not diagnosed.

## Power cuts at the origin

Three replicas ran on three 2-vCPU machines, and four `publish --built-in` streams of 4 Mbit/s on a fourth.
A power cut killed the process without closing its connections and discarded its unsynced writes. It did
not tear blocks, and any fsync also saved directory entries, so it cannot reveal a missing directory sync.
Replicas restarted after 3 to 5 s, and partitions lasted 7 s. At the end of each match, a separate script
downloaded every segment that `publish` had printed from each replica, and hashed the bytes.

| Commit | Cuts: follower, leader, all | Partitions: follower, leader | Acknowledged | Missing or different |
|---|---|---|---|---|
| eca630a | 2, 3, 4 | 1, 3 (1 one-way) | 607 | 0 |
| b589832, disks limited to 150 IOPS | 0, 0, 3 | | 180 | 0 |
| cdccf14 | 2, 2, 2 | 0, 2 | 299 | 0 |

One cut of all replicas came 3 s into the restart after the previous one, and one 1 s after a partition
ended. Segment numbers were consecutive in every stream.

The comparison can fail. It reported both an altered hash and an invented segment number in a copy of the
log. With `fsync` replaced by a no-op through `LD_PRELOAD`, it found 6 of 6 segments before a cut of all
replicas, and 0 of 6 after it.

## Power cuts with 200 ms segments and renditions

Three replicas ran on three 8-vCPU machines. On a fourth, a small program passed the built-in camera (4, 1.6 and
0.4 Mbit/s, 200 ms segments, 1 s groups) to `PublisherClient`, because `publish` prints only the top rendition's
hash. It logged the hash of each rendition at capture, and each acknowledgement. A script cut each acknowledged
group as a clip, on the replicas in turn; the expected hash of its MP4 file came from the camera's bytes. At the
end, every rendition of every acknowledged segment and clip was downloaded from each replica and hashed.

The cuts have the limits described above. Each came during ingest, and the replicas restarted after 1 to 6 s.
"All" cut the publisher's machine at the same moment too; its log was on a disk that kept its writes. In one
cut of each long run, the three replicas instead lost power within a second, and the publisher kept running.

| Commit | Cuts: follower, leader, all | Acknowledged segments | Clips | Downloads | Missing or different |
|---|---|---|---|---|---|
| 66d2334 and the fixes below | 0, 0, 1 | 122 | 23 | 1,305 | 0 |
| The same, with `fsync` as a no-op | 0, 0, 1 | 99 | 18 | 1,053 | **1,053**, as expected |
| cc0a5be | 3, 3, 4 | 1,188 | 218 | 12,654 | 0 |
| 0cbc3f8 | 3, 3, 4 | 568 | 96 | 5,976 | 0 |

No number was acknowledged with two hashes. Acknowledgements paused for 0.66 to 1.02 s after a leader's cut,
and for 4.2 to 5.7 s after a cut of all, including the JVMs' start. At cc0a5be, one captured segment had no
logged acknowledgement, presumably the one in flight at a cut of the publisher. A restarted camera repeats its
video, so equal hashes occur under several numbers. In the first run my script failed to restart the replicas,
and a first verification reached none of them.

## 200 ms segments on nine machines

stand.json with `segment_ms` 200 and these events:

```json
[{"at_s": 15.1, "action": "crash", "target": {"role": "head", "count": 1}},
 {"at_s": 25.3, "action": "crash", "target": {"role": "edge", "count": 1}, "duration_s": 10},
 {"at_s": 42.5, "action": "crash", "target": {"role": "origin_leader"}, "duration_s": 6}]
```

All machines had 8 vCPUs: the medium, the replicas, the edges and six phone hosts. In runs 1 and 2, replicas
and edges shared one, and there were seven phone hosts. The round trip was 2 ms in runs 1 to 3, and 3 to 4 ms
later, when the group of virtual machines had doubled. Targets: `full_share` >= 0.999, no violation, `kept_up`, and
a p99 wait within 20 % of `simulate` with the same seed.

| Run | Commit, seed | `--delay-us` | Full | Violations | `kept_up` | Worst late share | p99 wait, ms: real, simulated | Without 35-41 s |
|---|---|---|---|---|---|---|---|---|
| 1 | About a899fd2, 1 | 5000 | 0.99999 | 0 | **false** | 0.012 | 1,579, 488\*: **+224 %** | |
| 2 | 66d2334 and fixes, 1 | 5000 | 1 | 0 | true | 0.023 | 573, 488\*: +18 % | 565, 490\* |
| 3 | The same, 2 | 5000 | 1 | 0 | true | 0.009 | 617, 483: **+28 %** | 559, 486 |
| 4 | c11f2ca and attempt, 2 | 5000 | | | | | Never started | |
| 5 | The same, corrected, 2 | 5000 | 1 | 0 | **false** | 0.124 | 629, 483\*: **+30 %** | 606, 486\* |
| 6 | 9ff3c3f, 11 | 7000 | 1 | 0 | true | 0.045 | 667, 467: **+43 %** | 601, 485 |
| 7 | 9ff3c3f, 12 | 7000 | 1 | 0 | true | 0.017 | 565, 501: +13 % | 570, 511 |
| 8 | 9ff3c3f, 13 | 7000 | 1 | 0 | true | 0.015 | 651, 514: **+27 %** | 615, 527 |
| 9 | 0cbc3f8, 14 | 7000 | 1 | 0 | true | 0.021 | 745, 503: **+48 %** | 720, 515 |

\* Seed 1 was simulated at a899fd2, and seed 2 at run 3's commit.

Runs 6 to 9 had no false takeover, `failover_max_ms` 362 to 479 and 0.23 to 0.24 tower copies. They used 7 cores
for the phones, 1.5 for the medium, 0.9 to 1.5 for the edges and 0.5 to 0.7 for the replicas.

**Why `kept_up` was false.** The earlier runs had late receptions, from 250 phones per host that finished
2 s generations together. With 200 ms segments and at most 167 phones per host, run 1 already had only 1.2 %;
I did not separate the two changes. It failed for another reason: 61 of 1.8 million datagrams were lost, and
one is enough. The medium's network interface had dropped 240 packets from its full transmit queue. Run 5 had
late frames, because the network had slowed and `--delay-us` no longer covered it. The definition is unchanged.

The fixes were applied together:

1. **Retransmission** (b63b112). The link requests missing datagrams for 250 ms, and a late one counts as late.
   TCP would deliver old frames after a partition. The interface dropped nothing in later runs, so only
   `DatagramLinkTest` shows that this works, and fix 2 may be what removed the loss.
2. **Handshakes** (8de1856). In run 1, waits reached 1.8 s for 5 s after the edge's restart, with 42 false
   takeovers. One thread of the medium computed 1,000 TLS handshakes and carried the other edge's stripes. Each
   edge now has its own thread, and handshakes have a pool.
3. **Servers' JVMs** (8de1856). They were configured to share a machine with the phones: one core, and almost
   no C2. In distributed runs they now have all cores and both compilers.

**The p99 target is missed in three of the last four runs.** The p99 is set by the few segments around the faults. The median is 35 to
60 ms above the simulation's: publication takes about 30 instead of 13 ms, and tower messages and frames each
cross the network and the medium's delay. In addition, waits rise to 500-700 ms for about a second, 2 to 4 s after the
edge's restart, which `simulate` does not show. Without those seconds, runs 6 to 8 are 12 to 24 % above it. Run 9 stays 40 % above,
for a reason that I did not examine.

Wrong guess: I blamed that second on the medium generating ClientHello keys on its event loop. Moving them to
the pool first hung the start (run 4: Netty does not flush a handshake that has already begun), then left the
rise as it was (run 5), and was dropped. The remaining suspect, not profiled, is the edge itself: a cold JVM
accepts up to 1,000 TLS connections on the I/O threads that carry its first stripes. A real venue would have that too.

## The window protocol on eight machines

The scenario and targets are those of the previous section. The replicas and edges shared a machine, there were six
phone hosts, the round trip was 2 to 3 ms and `--delay-us` 5000.

| Run | Commit, seed | Full | Violations | Failover, ms | `kept_up` | Worst late share | Phone cores | p99 wait, ms: real, simulated |
|---|---|---|---|---|---|---|---|---|
| 1 | 1ca3146, 21 | 1 | 0 | 360 | **false** | 0.064 | 12.1 | 606, 651: -7 % |
| 2 | 1ca3146, 22 | 1 | 0 | 339 | **false** | 0.078 | 11.7 | 677, 606: +12 % |
| 3 | f2766c6, 21 | 1 | 0 | 341 | true | 0.013 | 9.4 | 658, 571: +15 % |
| 4 | 0a8e0d1, 21 | 1 | 0 | 324 | true | 0.012 | 10.5 | 865, 505: **+71 %** |
| 5 | 0a8e0d1, 22 | 1 | **3** | 288 | true | 0.014 | 10.8 | 775, 542: **+43 %** |

**Late receptions.** The phones needed 12 cores instead of 7. In a profile of 250 simulated phones with real bytes, 26 % of the samples were in
`WindowSymbol.addPayload`, which adds a known generation's term to a window symbol. Its two arrays had different offsets, so HotSpot 17
did not vectorise it. With one index it takes 0.8 %. The same commit gives a host of 167 phones six member threads
instead of five; I did not separate the two changes. Re-encoding the known generations still takes 23 %.

**Where the p99 comes from.** It lies in three episodes, each under 2 s long. The table gives the p99 of the worst 2 s of segments, in ms.

| | Real, runs 1 to 3 | Simulated |
|---|---|---|
| Edge crash at 25.3 s | 797, 901, 843 | 737, 728 |
| Edge restart at 35.3 s | 655, 786, 815, at 38-40 s | 718, 654, at 34-38 s |
| Leader crash at 42.5 s | 652, 728, 727 | 655, 722 |
| Median of the whole run | 138, 145, 130 | 94, 93 |

The simulated column is that of runs 1 and 2. The median's 36 to 51 ms are a constant: publication takes 30 instead of 13 ms over the real
network, and the rest is presumably the medium's delay and hops, which tower messages and frames each cross. That is 6 to 8 % of the p99.

A rise after the edge's restart now appears in `simulate` too, 2 to 3 s earlier, as there is no JVM to start. In runs 1 to 3, **the gap shrank mostly
because the simulated p99 rose,** from 467-514 to 571-651 ms. The driver's timing was not changed.

**Runs 4 and 5 miss the target, at the edge's restart.** I had concluded from runs 1 to 3 that the protocol alone explains that rise; it does not.
At 0a8e0d1 its p99 is 513 and 593 ms in `simulate`, but 1,166 and 989 ms in real time, where it lasts 2 to 4 s. The real histories have 30 and 29 head starts
between 40 and 42 s, about 5 s after the restart, and the runs have 22 and 11 false takeovers (runs 1 to 3: 3 to 6). The simulations have none in those seconds, at most 4 in
any second from 34 s on until then, and no false takeover. The crashes of the edge and the leader differ by 70 and 80 ms, and by -40 and 170 ms. The suspect is still the restarted edge, whose cold JVM
accepts the TLS connections while it takes back its heads. I did not profile it, or bisect the commits since f2766c6.

**The violations of run 5 are a race in the real-time driver.** Three of the ten heads that crash at 15,100 ms played segment 74 at 15,104 to 15,107 ms.
The history dates a crash to the medium's time, which is 5 ms behind, and the command must then reach the host. The checker forgets a phone's last segment at its crash,
so it saw a segment without its predecessor. Since 88a35579, the harness discards a phone's outputs between its crash and its next start (`LateDetectionTest`), so
those few milliseconds are not checked. Dating the crash at the host was not tried, and the run was not repeated.

### Power cuts

Three replicas and a client had a machine each. The client ran `publish --built-in` (4, 1.6 and 0.4 Mbit/s, 200 ms) and cut two clips a second on random
replicas. At the end it downloaded every rendition from every replica. Only the top rendition's hash comes from the publisher; the others
are compared with the replica's manifest, and clips by their JSON. The client never lost power. For a cut of several replicas, their processes
were stopped by SIGSTOP at one instant, and the machines then lost power in turn.

| Commit | Cuts | Acknowledged segments | Clips | Downloads | Missing or different |
|---|---|---|---|---|---|
| f2766c6, a rehearsal | All three, of which two returned; one of those again | 500 | 89 | 4,500 | 0 |
| 0a8e0d1 | Nine, listed below | 1,500 | 397 | 13,500 | 0 |

In the rehearsal, the two that returned waited for the third and printed the command with `--disk-is-current`. With it on one of them, they served again within 10 s.
The cuts at 0a8e0d1 were:

1. The leader, a follower and the next leader, each restarted after 3 s.
2. A follower, which stayed off; then the leader; then both remaining replicas at once. The two served again without any flag.
3. All three within a second, without SIGSTOP. My script restarted only two, which waited until I started the third.
4. All three at once, and all returned.
5. All three within a second, without SIGSTOP, and two returned. They waited, and `--disk-is-current` on one resumed them. The third joined later.

All 1,500 captured segments were acknowledged, and no number with two hashes.

## Do handshakes cause the rise after an edge's restart?

Probably not alone; **the cause is still unknown.** These experiments ran on 12 vCPUs of one busy machine. 6082097f moved the edge's TLS handshakes
from its I/O threads to a pool with half as many threads as cores.

First, a new JVM ran only `PhoneServer` on 4 vCPUs. Six connections echoed a message every 25 ms, while client threads on the other 8 began to connect
within 0.4 s. Runs alternated, after one that warmed up the client.

| Connections | Handshakes on | Longest echo, ms | All connected, ms |
|---|---|---|---|
| 1,000 | I/O threads | 35, 42, 23; 449 in the warm-up | 681, 586, 487 |
| 1,000 | The pool | 38, 35, 35 | 918, 657, 514 |
| 3,000 | I/O threads | 198, 119, 59 | 2,776, 1,494, 1,741 |
| 3,000 | The pool | 64, 51, 49; 206 in the warm-up | 1,782, 1,908, 1,644 |

An attempt with 5,000 client threads, against the pool, gave no result in 90 s and was not traced. The handshakes of 1,000 phones delay other
traffic by about 40 ms, which does not explain a rise of 400 to 650 ms. The pool gains nothing at that size, so it was reverted. It may be worth
having for sectors of several thousand phones.

Second, stand.json ran with 200 ms segments and TLS on four network namespaces, with 4 vCPUs each for the medium, the servers and the phones.
One edge crashed at 12.3 s and restarted at 20.3 s. **No run kept up,** so none is conclusive.

| Load, seed | Handshakes on | Late receptions | p99 wait of the segments at 20, 22 and 24 s, ms | Violations |
|---|---|---|---|---|
| 1 Mbit/s, 1 | I/O threads | 19 % | 262, 428, 294 | 0 |
| 1 Mbit/s, 1 | The pool | 21 % | 462, 670, 520 | 0 |
| 4 Mbit/s for a quarter of the phones, 2 | I/O threads | 67 %, by up to 2.6 s | 436, 751, 646 | **184** |
| The same, 3 | I/O threads | 75 %, by up to 4.0 s | 682, 1,001, 571 | **858** |

The listed violations are all outcomes that missed their deadline, while the phone process lagged by more than a playout delay. The second run's
p99 had stayed above 400 ms since the crash, which was not traced. Each run rises by 170 to 320 ms about 2 s after the restart, also with the pool.
The next suspect is the edge's coding and striping before the JIT has compiled them.

## Power cuts at 6be9f51

Three replicas and a client had a 2-vCPU machine each. For 120 s, the client ran `publish --built-in` (six renditions, 200 ms) and requested up to two clips a second
on random replicas. It never lost power. Replicas restarted after 3 to 5 s, without `--disk-is-current`. The cuts have the [limits above](#power-cuts-at-the-origin).

| Time, s | Power cut |
|---|---|
| 10 | The leader |
| 25 | A follower |
| 42 | A follower and the leader, within a second |
| 68 and 95 | All three, within a second |

All 600 captured segments were acknowledged, each under its own number, and so were 152 clips. Afterwards, every rendition of every segment and every clip's MP4 file
was downloaded from each replica. **None of the 11,256 downloads was missing or different.** The top rendition's expected hash came from the publisher, and the others'
from the replica's manifest. Each clip was compared with the JSON of its acknowledgement, and with the hash of its MP4 file just after the cut.

In a rehearsal on one machine, the comparison reported an altered segment hash, an altered clip hash and an invented segment number.

## Power cuts on one machine

`scripts/test-power-loss` repeats those five cuts in network namespaces. Each replica continues from a copy of its ext4 image, so it also loses directory entries that were not synced.
At 5475fa3e, each replica served all 900 acknowledged segments and 107 clips. Only the top rendition is compared, and clips by their fields.
With `fsync` replaced by a no-op through `ORIGIN_PRELOAD`, the test fails: replica 0 lacked 48 segments, and had other bytes for 440.
