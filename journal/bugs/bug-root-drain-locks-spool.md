# A drain as root locked the service out of its spool

- **Found by:** The independent test a869-operator.
- **Symptom:** The publisher's unit then failed with "receipts: permission denied".
- **Cause:** `FileDisk` created files for the caller alone.
- **Fix:** A file that root creates gets the directory's owner at once, so a killed drain leaves none behind either.
- **Test:** `SpoolCommandTest.shouldLeaveASpoolThatRootDrainsToItsOwner`, which needs root.
- **Cost:** As root, one more `lstat` per append.
