# A deleted upload, or another file under its key, was `accepted`

- **Found by:** The independent test a869-history. 27 of 27 reads after a deletion.
- **Cause:** Any clip of that name counted, and the declared size was forgotten with the acceptance.
- **Fix:** An upload without video is `deleted`, and the state keeps each upload's start.
- **Cost:** One small record in memory per published or deleted upload. A file of the same size under a used key is still taken for the same file.
- **Test:** `FanUploadTest.shouldResumeOnAnotherReplicaAndPublishAllRenditionsAfterTheApproval`.
