# `set` events are validated without their targets

**Found by** the independent test of the emulator's fixes. Events that set the two ends of one range on different clusters are refused, and an invalid pair that a third event masks ends the run with exit code 70.

**Cause.** The validator merges all events, whereas the run merges them per phone. Targets such as heads are known only during the run.

**Fix.** The validator checks the events that certainly apply to every node, together with each pair of the others that can meet on one node, in both orders.
Different clusters never meet, nor do separate areas if nobody walks. A drawn time counts with its whole range.

**Tests.** `EventTest.setEventsOnDifferentClusters_doNotConflict` was expected to fail, and now passes. `setEventsThatMayConflictOnOnePhone_areRefusedBeforeTheRun` has four masked conflicts.

**Cost.** Two conflicting events on labels, shares or roles are refused even if their phones would have differed.
