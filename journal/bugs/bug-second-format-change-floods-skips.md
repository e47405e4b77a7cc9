# Two quick changes to longer segments caused 216,000 skips

- **Found by:** The independent audit of a cluster's history, in the code; reproduced in virtual time.
- **Symptom:** A phone that missed the first manifest after the first change skipped every reserved number.
- **Cause:** It remembered one reserved range, and the second change replaced it before the phone had passed it.
- **Fix:** It remembers every range, which the [timeline now lists](bug-offline-phone-misses-time-jump.md).
- **Test:** `FormatChangeTest.shouldPassTheReservedNumbersOfTwoQuickChangesWithoutManifests`, which failed before.
- **Cost:** None.
