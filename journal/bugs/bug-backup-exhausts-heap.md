# `match backup` ran out of heap on a host of the documented size

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With 2 GiB of memory, a backup of 576,000 segments ended with `OutOfMemoryError`, and a restore never finished.
- **Cause:** Each `--data`, the copy and its verification kept a whole index, each log was loaded twice, and every file had two paths in memory. The launcher gave `match` a quarter of the memory.
- **Fix:** `StoredMatch` keeps only a summary and the files' ids. The launcher gives `match` 70 %.
- **Test:** `LogLimitTest.shouldBackUpAndRestoreWithTheHeapOfOneLog`, which failed before.
- **Cost:** None. The [largest match](../commit-cost.md#a-full-match) now fits on that host.
