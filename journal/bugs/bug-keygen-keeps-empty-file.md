# `keygen` kept an empty key file

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After a full disk, the next run called the directory complete with a `ticket.secret` of 0 bytes.
- **Cause:** Files were created under their final names, and only their existence was checked.
- **Fix:** Each file is staged. A failed run removes the key files that it created, and every existing one is parsed.
- **Test:** `KeygenCommandTest.namesAnEmptyFile` and `leavesNoNewFileAfterAFailure`.
- **Cost:** None known; not measured.
