# The demo on two cores, and the build

## Demo size

The demo must run on 2 cores. Measurements on a busy 32-core machine, with two cameras of 4 and 1.5 Mbit/s:

| Run | Steady CPU, cores | URLs printed after | Playback, sampled every 4 s |
|---|---|---|---|
| 100 phones, all cores | 1.6 to 2.5 (phones 0.9 to 1.4, medium 0.4 to 0.7) | 12 s | All full, also after killing three heads, an edge and the origin's leader |
| 40 phones, `taskset` on 2 cores | 1.0 to 1.2 | 15 s | 24 of 39 phones skipped in the first sample, while JIT compilation saturated both cores; then all full, also after killing heads and the leader |

A hundred phones leave no room for a browser on 2 cores, so small machines get 40. I kept the second camera
rather than more phones, because the fan page needs it to show switching. The publishers run inside the demo's
process, which saves two JVMs. The edge that was killed in the first run happened to serve no phones, so that
run says nothing about edge failover.

The interference button (0 dBm at the rim, on for 7 ms in 10) drove 99 of 100 phones to key frames without a
skip in any sample; all were full again within 6 s of its end. Flooding gave a collision share of 0.84 to 0.87
and 1 to 4 phones at full quality.

The origin keeps the whole match, 2 MB/s across three replicas. A forgotten demo would fill a disk, so it
stops after 30 minutes.

Ctrl-C also reaches the child processes, so the publishers logged lost connections on every exit. The launcher
therefore sets the demo's log level to `error`.

## Build

The launcher compares a checksum of the sources, not modification times, which miss deleted files and change
with every rebase. With the check, a trivial command took 0.32 s. It copies the jars to a new directory,
because overwriting a jar under a running JVM breaks that JVM's class loading.

Lint has its own profile and output directory. With a shared directory, Maven would consider classes from an
ordinary build up to date, and Error Prone would pass without running.

Each test class gets its own JVM. With a shared one, Jazzer's agent stayed attached after a fuzz test and
instrumented the simulations that followed.
