# Two valid `set` events crashed a run

**Found by** the independent test of the emulator. The run ended with exit code 70 at the first event.

**Cause.** Applying values parsed the whole scenario again, which validated every other event against them.

**Fix.** Values are applied without the events. The parser replays the `set` events in time order instead, and refuses an invalid overlap before the run.

**Test.** `EventTest.setEvents_areRefusedOnlyIfTheirOverlapIsInvalid`, which failed before.

**Cost.** None in the product; only the emulator changes.
