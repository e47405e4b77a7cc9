# Failover was late after the handover of a slow lone head

- **Found by:** The independent test of the fixes to the relaying. Both cases were regressions from [the probe](bug-all-heads-slow-stall-cluster.md).
- **Symptom:** With a downloader limit of 5, a tower cut soon after the handover took 2.3 s in 10 of 10 seeds. If the former head lost its transmitter, 9 of 10 seeds reported no replacement.
- **Cause:** The slow head learned of its handover only after its queue. It either stayed a head whose loss the edge did not cover, or fell silent and got a needless deputy.
  Its slot and the lost heads' then left one slot, or none, for the replacement.
- **Fix:** A slow head is removed as failed. A former holder that has not confirmed its handover for a second gets no deputy.
  That left 3 of 20 seeds late, because [the wrong standby took over](bug-standby-without-copies-takes-over.md).
- **Result:** No failover is late in 50 seeds of the first case and 20 of the second.
- **Failed attempt:** Ranking a phone first that already holds a slot changed nothing. The last slot was not a direct download's, as was first thought, but that of the standby with the copies.
- **Test:** `RelayFaultTest.successorOfASlowHead_isReplacedWithinOneSecond` and `formerSlowHeadThatFallsMute_isReplacedWithinOneSecond`, which failed before.
- **Cost:** The crash of a former holder whose downlink lags by over a second starts no further head. Its successor is already transmitting.
