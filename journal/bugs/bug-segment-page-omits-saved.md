# A listing of one rendition was empty

- **Found by:** The independent check of recorded histories.
- **Symptom:** The page omitted 20 matching segments.
- **Cause:** The limit was applied before the filter.
- **Fix:** The index filters by format first.
- **Test:** `ApiConsistencyTest.shouldFillAPageWithTheSegmentsThatHaveTheRendition`.
- **Cost:** Not measured.
