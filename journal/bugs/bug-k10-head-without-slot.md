# Heads downloaded without a slot

- **Found by:** A review of campaign seeds 90160, 100073 and 100105.
- **Symptom:** Heads went uncounted for up to 46 s.
- **Cause:** A waiting request kept its phone's role from its arrival. If the phone had since become a head, serving it released the slot; a former head was served without one. A supplier that became a head had the same race.
- **Fix:** Slots are reference-counted, and the role is read when a request is served. An assertion checks every supplied head; the three seeds pass it, without a collapse.
- **Test:** `DirectDownloadsTest.shouldKeepSlotOfPhoneThatBecameHeadWhileItsRequestWaited` and `shouldNotServeFormerHeadWithoutSlot`; `DownloaderBudgetTest`.
- **Cost:** Not measured alone; see [the combined cost](../relaying-costs.md).
