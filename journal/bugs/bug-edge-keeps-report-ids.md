# An edge rewrote the report ids of all sleeping phones every second

- **Found by:** The independent test a869-limits.
- **Symptom:** After 10,000 phones had slept 30 times each, the edge synced 6.3 MB a second for the rest of the match.
- **Cause:** The set of ids that a phone may repeat was never trimmed, and each sample held all of it.
- **Fix:** Such an id, and one whose phone has been silent for 15 s, is handed over once, and stored in the current record. That alone still rewrote 6.3 MB a second for the rest of the minute, so a record with 4,096 ids is complete.
- **Cost:** None.
- **Test:** `AudienceCounterTest.shouldListTheIdsOfASleepingPhoneInOneSampleOnly`, `AudienceStoreTest.recordWithManyIdsIsNotExtended`.
