# A restore hid withdrawals from running phones

**Found by** the independent test of the client library. After `match restore`, a phone kept a withdrawn clip and lacked a new one.

**Cause.** The origin used catalogue sequences again, and phones refused them as old.

**Fix.** The new incarnation of [each restore](bug-restore-reuses-segment-numbers.md) clears the catalogue, and the origin signs its entries again.

**Test.** `RestoredMatchTest` and `IncarnationTest`.

**Cost.** Not measured.
