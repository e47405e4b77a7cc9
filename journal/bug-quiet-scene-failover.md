# Failover exceeds 1 s in a quiet scene

**Found by** the independent test of the relaying's fixes. With the bitrate at 3 %, three crashed heads were replaced after 1,026 and 1,028 ms. No phone skipped.

**Cause.** The clock asks a replacement for a sixteenth of the lost head's earlier rate, which the scene no longer has. The deleted padding used to supply it.

**Fix.** Open. The padding stays deleted, because it only hid this. A clock that refers to the video relayed since the fault is untried, and needs the counts under both rules.

**Test.** `RelayFaultTest.headsThatCrashInAQuietScene_areReplacedWithinOneSecond` is expected to fail.

**Cost.** None.
