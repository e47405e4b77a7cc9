# An interrupted `emulate` left the previous verdict

**Found by** the independent test of the emulator. After SIGTERM in the warm-up, `check` passed on the earlier run's files.

**Cause.** They were deleted only at time 0.

**Fix.** They are deleted once the scenario and the options are valid, with `phones.csv` and `transmissions.csv`. Logs stay, because a host may already write there.

**Test.** `EmulationTest.runThatEndsBeforeItsStartLeavesNoEarlierResults`.

**Cost.** None in the product; only the emulator changes.
