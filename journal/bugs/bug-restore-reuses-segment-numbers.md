# A restored match used segment numbers again

**Found by** the independent test of the operator's tools. After `match restore`, a running phone played a replay made wholly of frames from before the restore, and reported no live outcome.

**Cause.** The match kept its id, and match time resumed at a point that phones had lived through. Phones ignore a manifest for a number that they hold.

**Fix.** The `restored` marker holds a random id, which replicas pass on in their status. Until an entry with that id is applied, the leader serves nobody; it commits a directory with a new random match id and a new content secret.
Phones drop their records, cached segments, catalogue and playout position, and edges replace their state machine. Tickets keep the first match id.

Appending that entry in `match restore` itself was rejected unbuilt: a peer that was not emptied could hold another entry with the same index and term.

**Test.** `IncarnationTest`, `RestoredMatchTest` and `LifecycleTest`, whose four seeds all fail against 1b9a51d0's classes.

**Cost.** Log entries and messages between servers have version 4. A restore ends all pending requests of phones.
