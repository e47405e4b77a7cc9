# The match report hid a gap after the last stored viewer

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** An edge's disk filled during a match, and the edge restarted after it. The report lacked those minutes, and exited with 0. `status` named only a failure to store receipts.
- **Cause:** Gaps counted only between the first and the last record with a viewer.
- **Fix:** A gap counts wherever the origin knows that the edge was running, and if it directly follows the last viewer. `status` reports a failed write of records.
- **Cost:** An edge that restarts within the last viewer's minute makes the report exit with 1.
- **Test:** `ReportBuilderTest.namesAGapAfterTheLastStoredViewer`, `AudienceStoreTest`.
