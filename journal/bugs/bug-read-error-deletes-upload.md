# A passing read error deleted an upload

- **Found by:** The independent test a869-storage.
- **Symptom:** On a single replica, 3 s of EIO refused and deleted an intact, acknowledged upload.
- **Cause:** `BlobFiles` took any I/O error for corruption, `File.length` returns 0 on any error, and a peer that could not read its file answered that it lacked it. An unreadable `unsynced-` file was even deleted.
- **Fix:** A file is lost only if a successful read on each replica shows it missing or corrupt; a peer's answer says which it is. `FileDisk.getSize` throws. An unreadable file stays until its replacement is durable.
- **Test:** `StorageLimitsTest.shouldReportAFileAsLostOnlyOnceNoReplicaHasAReadError`, `DiskContractTest.shouldNotReportAnInaccessibleFileAsEmpty`.
- **Cost:** An upload whose only copy never becomes readable waits until it is deleted. The protocol between replicas has version 6.
