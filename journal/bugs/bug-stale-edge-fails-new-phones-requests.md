# A stale edge ended a starting phone's requests

**Found by** the independent test of the phones' fixes. An edge that had missed `match new` moved the phone to the previous match and back, and its clip failed with `MATCH_CHANGED`.

**Cause.** A stale edge was distrusted only once a grant had confirmed the match. Binding requests to their match turned that brief switch into a failure.

**Fix.** A stale edge replaces a known match only by a newer directory.

**Test.** `StaleServerTest.shouldKeepMatchLearnedByRadioAgainstStaleEdge`, which failed before.

**Cost.** By the code, a phone that holds an earlier match may have to wait for a current edge if the new match has rotated its key.
