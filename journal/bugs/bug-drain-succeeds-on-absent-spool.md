# `publish --drain` succeeded on a spool that did not exist

- **Found by:** The independent test a869-operator.
- **Symptom:** With the wrong `--spool` or `--stream`, it sent nothing, and exited with 0.
- **Cause:** It created the directory, like a capturing run.
- **Fix:** It and `spool` require a directory that a publisher has used, or that holds segments.
- **Test:** `SpoolCommandTest.shouldRefuseToDrainASpoolThatDoesNotExist`.
- **Cost:** A script that drains streams which never ran now gets exit code 2.
