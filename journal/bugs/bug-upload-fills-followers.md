# An upload filled both followers and stopped live video

- **Found by** the test of the uploads' fixes.
- **Symptom:** with 200 MiB free on both followers, one upload of 150 MiB took them to the log's reserve.
- **Cause:** only the disks of the leader and of the receiving replica were checked.
- **Fix:** each replica's status has its free space. The leader compares each piece with the space that it and one follower both have.
- **Cost:** 8 bytes per status, and a changed message between replicas.
- **Test:** `UploadQueueTest.shouldLeaveTheReserveOnAMajority`.
