# A follower whose disk hung held its uploads for 6 minutes

- **Found by:** A tester's reading of the code.
- **Cause:** The leader heard its status messages, and so left it its claims. It also went on claiming from its old state.
- **Fix:** A replica renews its claims every 2 s, and neither renews nor claims while it lags. The leader releases a claim after 15 s without a renewal.
- **Cost:** One command without a log entry per job and 2 s. A replica that lags for 15 s loses its jobs.
- **Test:** `UploadQueueTest.shouldTakeAnUploadFromAFollowerWhoseDiskHangs`.
