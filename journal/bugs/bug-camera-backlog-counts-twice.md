# A camera's backlog counted viewers twice

- **Found by:** The test of the phones' fixes.
- **Symptom:** After three outages of a camera's link, one phone's 91 s counted as 138 s.
- **Cause:** The edge counted each outage as a wait, and removed that wait only from skipped outcomes. The phone played the spooled video instead.
- **Fix:** Played outcomes are reduced too, by what the phone's counted time exceeds the elapsed time, up to the wait.
- **Cost:** Up to one segment per outage still counts twice.
- **Test:** `AudienceCounterTest.shouldCountTheTimeOfAWaitOnceIfThePhoneThenPlaysTheCamerasBacklog`.
