# A killed restore could not be repeated

- **Found by:** The independent test a869-operator.
- **Symptom:** After a kill during its renames, `restore` and `match new` both refused the directory.
- **Cause:** Nothing recorded that the files were an incomplete copy.
- **Fix:** `RestoreMarker` is written and locked first. Servers and `backup` refuse the directory, and a repetition or `match new` deletes the copies.
- **Test:** `KilledCommandTest`.
