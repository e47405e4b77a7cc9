# False integrity violations after an outage of all servers

**Found by** the emulator's own fault runs, and listed in its manual.

**Cause.** The harness numbered segments by true time. When no node has kept match time, it jumps by 10 minutes, and so do the origin's numbers.

**Fix.** After such an outage, and only then, captures wait outside the history until the first is published, and take its jump. Translating the phones' numbers back was rejected on paper: a phone may already have skipped the old number.

**Test.** `ServerFaultSimulationTest.outageOfAllServersAndCameras_keepsTheHistoryInTheOriginsNumbers`.

**Cost.** None in the product; only the emulator changes.

**The same false alarm in real time.** `emulate` on a single core reported 84 integrity violations. With round trips of seconds, the publisher corrected its clock, the origin took that for a pause and left
number 50 unused, and every later hash was off by one. In real time, each capture now waits up to 60 s for the origin's number. Numbers may only rise, so reordered or repeated video still breaks integrity,
and `simulate` still accepts no unused number. `SegmentNumberingTest` has all three cases.
An independent review found that the first version accepted a jump of any size; the limit is now 60 s of video.

**And after a long outage.** The origin leaves 12 hours of numbers unused after 8 minutes without a log entry, and `simulate` reported every later segment as a violation.
The harness now expects that jump (`ServerFaultSimulationTest.longOutageOfTheOrigin_keepsTheHistoryInTheOriginsNumbers`).
The independent test of that fix found that it missed a camera that returns after the outage: the jump then begins with the first capture, or after a publication from the spool.
Both now count (`cameraThatReturnsAfterALongOutage_keepsTheHistoryInTheOriginsNumbers`, seen failing).
