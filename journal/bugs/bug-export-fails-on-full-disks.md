# `export` reported saved video as lost

- **Found by:** The independent test of the operator's tools.
- **Symptom:** With two full disks it failed, although one replica had every segment.
- **Cause:** The command used one replica only, whose error blamed all three.
- **Fix:** Reads move to the next replica after a 503 or a connection failure. The error names only the replica's own file.
- **Test:** `ApiConsistencyTest.shouldExportASegmentThatTheListingReplicaLacks`.
- **Cost:** Not measured.
