# A paused publisher disconnected a healthy sender

- **Found by:** The independent test a869-cameras.
- **Symptom:** After SIGSTOP for 4 s, it logged that the camera "sent no picture".
- **Cause:** The timeouts of the decoder and of the failover counted the time for which the process did not run.
- **Fix:** `WaitTimer` waits in slices of 100 ms, and counts at most 200 ms of each.
- **Test:** `WaitTimerTest`.
- **Cost:** Ten wake-ups a second while a source is silent.
