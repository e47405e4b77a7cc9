# `set` events are validated without their targets

**Found by** the independent test of the emulator's fixes. Events that set the two ends of one range on different clusters are refused, and an invalid pair that a third event masks ends the run with exit code 70.

**Cause.** The validator merges all events, whereas the run merges them per phone. Targets such as heads are known only during the run.

**Fix.** Open; none was built. Refusing every overlap of paths within one field would refuse scenarios that run today. Setting the whole range avoids it.

**Test.** `EventTest.setEventsOnDifferentClusters_doNotConflict` is expected to fail.

**Cost.** None.
