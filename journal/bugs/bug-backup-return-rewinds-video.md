# The return from a backup rewound the video

- **Found by:** The independent test a869-cameras.
- **Symptom:** After a stall of 2.8 s, frames 350 to 364 of the backup were followed by frame 300 of the primary.
- **Cause:** `FailoverCamera` returned at the first key frame of the primary's backlog.
- **Fix:** It compares capture times, and returns at the first key frame after the backup's last picture. A primary with a slower pipeline would never qualify, so the backup's chunks after the primary's next key frame are held until that arrives.
- **Test:** `FailoverCameraTest.returnsAtTheFirstKeyFrameThatFollowsTheBackupsVideo`.
- **Cost:** A return can skip up to one chunk. If the primary fails again just then, the backup is delayed once by up to 1.2 s.
