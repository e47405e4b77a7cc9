# Later uploads took the space of an earlier one's check

- **Found by** the test of the uploads' fixes.
- **Symptom:** a large upload stayed `checking` after smaller ones were admitted beside it.
- **Cause:** the admission counted only the new upload's job.
- **Fix:** it counts the largest unfinished job, and the preview that each begun upload leaves in the log.
- **Cost:** 507 comes earlier, by up to 8 MiB for each unchecked upload and the largest job.
- **Test:** `UploadQueueTest.shouldKeepTheSpaceOfAnEarlierUploadsCheck`.
