# `report` failed in an empty mount point

- **Found by:** The independent test a869-operator.
- **Symptom:** Exit code 2 and no file. `plan` had the same fault.
- **Cause:** The staged directory was renamed over the target.
- **Fix:** An existing directory is filled from within, and `lost+found` does not count as content.
- **Test:** `StagedPathTest`.
