# A new listener got the previous match's clips

**Found by** the independent test of the client library. A fan server that started after `match new` listed only old clips.

**Cause.** `ListenerQueue` never cleared its state, and the player took its match from each entry.

**Fix.** The queue forgets clips when the match changes, and a rejection when it ends. The player takes the match only from directories.

**Test.** `RunningClientTest.lateListenerReceivesNoEarlierMatchAndNoEndedRejection`.

**Cost.** Not measured.
