# A deleted upload stayed on every disk

- **Found by:** The independent test a869-storage.
- **Symptom:** After a leader had crashed during a piece, `DELETE` left 1 MiB of the fan's original on all three replicas.
- **Cause:** A file precedes its entry, and deletions followed only entries. A copy that arrived after its deletion was written again.
- **Fix:** `BlobCollector` deletes unreferenced files, also those of earlier runs and releases. See [the design](../blob-collection.md).
- **Test:** `BlobCollectionTest`.
- **Cost:** 8 bytes of heap per file, and one background listing of the directory and one read of the log after each start.
