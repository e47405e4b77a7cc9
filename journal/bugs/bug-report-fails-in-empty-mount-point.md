# `report` failed in an empty mount point

- **Found by:** The independent test a869-operator.
- **Symptom:** Exit code 2 and no file. `plan` had the same fault.
- **Cause:** The staged directory was renamed over the target.
- **Fix:** A mount point is filled from within, and `lost+found` does not count as content. The first version did that for every directory; the test of the fix killed `plan` between those renames.
- **Cost:** In a mount point, such a kill still leaves some files, which must be removed.
- **Test:** `StagedPathTest`.
