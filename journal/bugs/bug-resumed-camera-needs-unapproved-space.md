# A resumed camera needed the disk space of an unapproved one

- **Found by:** The independent test of the core, at a869f147.
- **Symptom:** With 200 MiB free, the first piece after a `resume` got 507, which ended an approved camera.
- **Cause:** The check asked whether this recording had committed a checkpoint, not whether the feed was approved.
- **Fix:** It asks for the approval.
- **Test:** Only real processes with small file systems, because the API's tests cannot set the free space.
- **Cost:** None.
