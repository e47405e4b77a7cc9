# Repeated cuts of heads' tower links left their stand-ins without permits

**Found by** the test of the radio's fixes, in simulation. The links of three heads were cut every 1.5 or 2 s, at a limit of 12 or 10 downloaders.
A failover took 1,818 ms, where a869f147 took 417, and the motion share was 0.67 instead of 1.00.

**Cause.** The [fix for long stalls](bug-edge-return-collapses-tower.md) kept the permit of a silent head that peers still hear for 6 s. A cut looks like a stall, so cut heads filled the limit.

**Fix.** After a second, `DownloaderBudget` assumes that such a head is cut, and admits another head in its place. The edge's other downloads still count the permit.
The assumption is suspended for 10 s whenever a replaced head answers after more than a second of silence, because the tower then has long stalls.

**Failed attempt.** Counting only answers that came after the permit's second detected the stalls 2 s later, and seed 3 of `DownloaderLimitTest` reached 9 downloaders instead of at most 8.

**Measured.** Both scenarios fail over within 394 ms, with motion 1.00. In ten further seeds of stalls of 1 to 3 s at a limit of 10, the peak is 6 to 8 downloaders, and was 6 to 7.

**Left,** by the code. Within 10 s of a long stall, or of a cut head's return, repeated cuts still fill the limit.
Until the first long stall has ended, stalled heads are assumed to be cut, so their late stripes can exceed the permits.

**Test.** `RepeatedHeadCutTest`, and `DownloaderBudgetTest.shouldAdmitOnlyHeadsInPlaceOfSilentHeadThatStillRuns`. Both fail without the fix.
