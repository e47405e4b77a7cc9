# A report's charts hid an outage and overcounted nodes

**Found by** the independent test of the pages. A camera that was down for 14 s drew an unbroken line at 100 % (P15), and 20 phones showed as 60 affected nodes (P16).

**Cause.** The series had no row where nothing was scored, and `FaultTimeline` added events.

**Fix.** An interval without a scored segment gets an empty row, which interrupts the line. The timeline counts distinct nodes.

**Test.** `ResultCommandsTest.reportShowsAGapWhileNothingIsCaptured`, `RunRecorderTest.overlappingFaultsCountEachNodeOnce`.

**Cost.** None in the product; only the emulator changes.
