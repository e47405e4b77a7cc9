# The collector deleted the files of a damaged log

- **Found by:** The test of the uploads' fixes.
- **Symptom:** A single replica with a damaged log said to restore that file. Beside the backup's log, the new collector deleted every later segment, which a merge of both logs would have saved.
- **Cause:** It knew only the references of the log in use.
- **Fix:** Beside a `log.damaged`, the files of earlier runs are kept. The message names the merge.
- **Cost:** A piece without an entry stays there until the operator removes that log, and restarts.
- **Test:** `BlobCollectionTest.shouldKeepTheFilesOfADamagedLogBesideAnOlderOne`.
