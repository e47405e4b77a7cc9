# The preview of a deleted upload was stored after its deletion

- **Found by:** The independent test a869-history. The checking replica was cut off during the deletion.
- **Cause:** `StoreSegments` named no claim, and a job ran to its end. Copies of a concatenated file were outside the data directory, where no start deletes them.
- **Fix:** The leader stores segments only under the current claim, and deletes those without an owner after 30 s, also a869f147's. A job whose claim ends is interrupted. The copies are beside the job's file.
- **Cost:** None measured.
- **Test:** `UploadQueueTest.shouldStopTheJobOfADeletedUploadAndStoreNothingOfIt`, `shouldDeleteTheSegmentsOfAnInterruptedUploadButNoOthers`, `OriginCampaignTest`.
