# The match report's page was ambiguous and too wide

- **Found by:** The test of the pages (P20).
- **Symptom:** Two replays with one title looked alike, the chart had no scale, and the tables overflowed at 390 px.
- **Cause:** The page omitted the names and the scale.
- **Fix:** Replays have their names, the chart states its range and height, and narrow tables scroll.
- **Cost:** None.
- **Test:** `ReportBuilderTest.listsThePlaysOfReplaysInEveryFormat`, `namesStayText`. The width has no test.
