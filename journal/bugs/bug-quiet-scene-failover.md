# Failover exceeded 1 s in a quiet scene

**Found by** the independent test of the relaying's fixes. With the bitrate at 3 %, a crashed head was replaced after 1,026 ms. No phone skipped.

**Cause.** The clock was wrong. The three replacements transmitted within 256 ms, but each had to reach a sixteenth of a lost head's earlier rate: about 10 kB/s, so 30 kB/s
in all, of a stream of 15 kB/s that two other heads also relayed. Only repeated frames can supply that, as the [deleted padding](bug-k32-padding.md) did.

**Fix.** That lower limit is now at most a quarter of what the lost head would send of the present video. It is unchanged while the source has a quarter of its
earlier bitrate, and a replacement must still reach a quarter of the other heads' rate. The promise check's own rule is unchanged; its scenarios have no such scene.

| Same runs, both rules | Old | New |
|---|---|---|
| This case | 1,026 ms | 256 ms |
| Seed 810199 | 1,340 ms | 1,060 ms, still late |
| Seed 810078, a surplus deputy | 1,229 ms | 1,229 ms; no artefact of the rate |
| 324 [small seeds](bug-k2-late-failovers.md) with 1,141 losses: late failovers; seeds | 30; 19 | 29; 18 |

**Test.** `RelayFaultTest.headsThatCrashInAQuietScene_areReplacedWithinOneSecond`. `FailoverMeasurementTest` rejects a trickle in an unchanged scene, at half of the bitrate,
below a quarter of a quiet scene's share, and beside busier heads.

**Cost.** None.
