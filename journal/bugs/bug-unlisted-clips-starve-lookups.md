# Requests for unlisted clips starved all lookups

- **Found by:** A lead from reading the code of a869f147, confirmed by the independent test of the clients.
- **Symptom:** Beside 24 requests for names that do not exist, no other old clip ever played.
- **Cause:** Such a lookup is never answered. Each expired one was repeated at once, in the order of the requests, and kept its place among the 24.
- **Fix:** Lookups wait in a queue, which a repetition joins at the back.
- **Cost:** None.
- **Test:** `CatalogueGapTest.shouldLookUpAClipBesideManyRequestsForUnlistedOnes`.
