# One failing replica used up the attempts of approved uploads

- **Found by** a reading of the uploads' fixes.
- **Symptom:** while the healthy replicas were transcoding, one whose jobs failed at once claimed each queued approval five times, which made it `pending` again.
- **Cause:** only a pause of 3 s gave the other replicas the first choice.
- **Fix:** a replica does not claim an upload again whose transcoding it has failed while another replica is transcoding.
- **Cost:** after a transient failure, the upload waits for a peer's transcoder.
- **Test:** `UploadQueueTest.shouldNotUseUpAnApprovalsAttemptsOnOneFailingReplica`.
