# An edge ran without its receipts

- **Symptom:** With an unwritable `--data`, an edge logged one error and could not reveal old origin disks after its restart.
- **Fix:** It refuses to start. A disk that fills, fails or hangs is a problem in `status`; exiting then would cost the sector an edge for a safeguard that video does not need.
- **Test:** `ReceiptWriterTest`, `EdgeReceiptTest`.
