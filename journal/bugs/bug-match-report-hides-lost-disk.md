# The match report hid lost records

- **Found by:** The test of the pages (P5).
- **Symptom:** In the demo, a killed edge reduced 110.6 minutes to 14.1, and the report admitted a gap of 20 s or none.
- **Cause:** Emulated edges had no data directory. The report also took the match's start from the surviving records, so a loss before that start was no gap.
- **Fix:** Emulated edges keep their data directory. A starting edge learns from its peak at the origin when its previous process last ran, and each record carries that time; a report without a record of it names the loss.
- **Cost:** None.
- **Test:** `ReportBuilderTest.namesTheLossOfTheRecordsThatPrecedeAllSurvivingOnes`, `SectorPeakTest`.
