# An edge stored no receipt after its directory was deleted

- **Found by:** A lead of the independent test of the receipts; reproduced by the test below.
- **Symptom:** The edge logged a full disk, and stored nothing until its restart.
- **Cause:** A missing directory has no free space, and a retry opened only the file again.
- **Fix:** A retry opens the directory again, which creates it.
- **Test:** `ReceiptWriterTest`, which also covers the error for a full disk.
- **Cost:** None.
