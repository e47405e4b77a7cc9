# Speed of the origin's commands and endpoints

`scripts/OriginBenchmark.java` ran three replicas with a heap of 192 MB each, on one disk of a
32-core host. Other work kept the load average between 20 and 38, and was heavier during the small
run, whose JVMs were also cold. So the small run is slower throughout; the comparison shows only
that nothing grows badly with the match. Medians in ms, before the fixes below:

| Operation | 1 minute, 20 clips | 3 hours, 5,000 clips |
|---|---|---|
| `GET status`, `streams`, `clips`, `clips/NAME` | 6 to 9 | 2 |
| `GET clips?limit=500` | 10 | 3 |
| `GET streams/NAME/segments?limit=500` | 16 | 9 |
| `GET` one segment | 25 | 8 |
| Thumbnail, first and cached | 179, 8 | 152, 2 |
| Preview of 10 s | 70 | 35 |
| `POST clips`, p50 and p99 | 35, 151 | 4.6, **114** |
| Withdraw, stop, rotate | 15 to 16 | 4 to 5 |
| Upload of 6 s and of 60 s, with transcoding | 2,004, 13,753 | 1,243, 8,821 |
| `clip cut` | 1,783 | **1,364** |
| `clip list` | 1,950 | 1,761 |
| Restart of one replica until healthy | 2,736 | 2,125 |
| Rebuild of an empty replica (one run; about 0.5 and 5.9 GB) | 3,420 | 11,264 |

Two gaps stood out. Old and new were then timed alternately, three times each.

| Gap | Change | Before | After |
|---|---|---|---|
| `clip cut` took 300 times as long as its request | `HttpURLConnection` in place of `HttpClient`, and TLS set-up only for TLS | 1.63, 1.76, 1.70 s | 1.04, 0.98, 1.01 s |
| The p99 of `POST clips` was one heartbeat | The leader announces the commit when its own fsync finishes last | 108, 112, 115 ms | 12, 11, 15 ms |

`gareplay --version` took 0.50 s in the same run, so half of what remains is JVM and picocli start-up.

After a goal, many fans press "last 10 seconds". A cut without a name is named after its range, and
a repeat writes nothing to the log. 5,000 such requests from 300 threads in 6.3 s made 4 clips; 51
were refused with 503 by the limit on concurrent requests.

## Repeated at acb2122

The same benchmark on 8 vCPUs, at a load average of up to 65 on the host. Medians in ms:

| Operation | 1 minute, 20 clips | 3 hours, 5,000 clips |
|---|---|---|
| `GET status`, `streams`, `clips`, `clips/NAME`, `clips?limit=500` | 5 to 6 | 2 to 7 |
| `GET streams/NAME/segments?limit=500` (30 and 500 rows) | 8 | 15 |
| `GET /metrics` | 17 | 15 |
| Thumbnail, first and cached | 138, 5 | 156, 3 |
| Preview of 10 s | 45 | 40 |
| `POST clips`, p50 and p99 | 11, 41 | 7, 25 |
| Withdraw, stop, rotate | 9 to 11 | 5 to 6 |
| Upload of 6 s and of 60 s | 1,752, 12,329 | 1,889, 11,259 |
| `clip`, `stream` and `rotate-key` commands | 1,217 to 1,562 | 879 to 1,296 |
| Leader killed until the next publication | 604 to 617 | 526 to 605 |
| Restart of one replica until healthy | 2,345 to 2,765 | 2,137 to 2,468 |
| Rebuild of an empty replica (one run) | 5,603 | 15,582 |

In a deployment with four phones, the fan page's, the dashboard's and the edge's read endpoints took
0.5 to 4.5 ms with both 50 and 5,000 clips, and `status` 1.1 and 1.3 s. That match was three minutes
long. Only the rebuild, which copies the video, grows with the match, so nothing was changed.

## With replay editing and 200 ms segments

Three processes, one rendition of 4 Mbit/s, on a virtual disk; 32 cores at a load average of 24 to 46. One run each; medians in ms.

| Action | 18 minutes, 500 clips | 3 hours, 5,000 clips |
|---|---|---|
| Cut with in and out points | 11.9 | 7.4 |
| A fan's cut that an existing clip covers | 4.4 | 3.7 |
| Rename a clip or a stream; pin | 6.8-7.2 | 7.7-9.1 |
| List pinned clips | 3.6 | 4.0 |
| Preview of 10 s; of 64 s | 86; 289 | 92; 318 |
| Resume a feed | 17 | 27 |
| `clip cut`, `rename`, `pin`; `stream rename` | 1,140-1,740 | 1,090-1,280 |
| Rebuild of an empty replica | 11,900 | 43,100 |
| `match backup`; `verify`; `new`; `restore` | 4,300; 2,600; 1,100; 3,800 | 17,000; 5,000; 1,200; 19,200 |

Nothing but copying grows with the match. The widest gap was a command, which takes over a hundred times as long as its request. picocli built the models of all 27 commands;
with only the named one, `stream rename` takes 0.88-0.99 s instead of 1.03-1.12 (five alternating runs, load 21). The rest is presumably class loading; a class-data archive was not tried.

A preview signed a manifest for each segment and decrypted it, both on the replica's event loop. Without the signature and with the decryption on the request's thread, 64 s take
48-55 ms of that loop instead of 67-86 (three alternating rounds of ten, after one of warm-up; the old build was the leader). The response time did not change: 127-161 ms before, 133-149 after.

The benchmark's heap of 192 MB had to go: a replica died during a 60 s upload, presumably because all its renditions are held in memory.
