# A short crash of a phone's own process broke the playout promise

**Found by** the independent test of the emulator. The history said `online` 2.4 s before the new JVM ran.

**Cause.** The notice of a restart came 5 s ahead, so before any shorter crash. The crash then ended on schedule, whether or not a process existed.

**Fix.** The notice comes no earlier than the crash, and the crash lasts until the driver has a process. The report warns of that.

**Test.** `EventTest.crash_lastsUntilTheDriverCanRestartThePhone`.

**Cost.** None in the product; only the emulator changes.
