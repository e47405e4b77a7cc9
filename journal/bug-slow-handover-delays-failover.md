# Failover is late after the handover of a slow lone head (open)

- **Found by:** The independent test of the fixes to the relaying. Both cases are regressions from [the probe](bug-all-heads-slow-stall-cluster.md), without which viewers lose far more video.
- **Symptom:** With a downloader limit of 5, a tower cut soon after the handover takes 2.3 s in 10 of 10 seeds. If the former head loses its transmitter, 9 of 10 seeds report no replacement.
- **Cause:** The slow head learns of its handover only after its queue. It either stays a head whose loss the edge does not cover, or falls silent and gets a needless deputy. Its slot and the lost heads' then leave none for the replacement.
- **Attempt:** Removing the slow head as failed, without a handover, fixed the second case in two of two seeds and the first in one of two; a direct download held the last slot in the other. It came too late for the full checks, and is not included.
- **Test:** Expected to fail: `RelayFaultTest.successorOfASlowHead_isReplacedWithinOneSecond` and `formerSlowHeadThatFallsMute_isReplacedWithinOneSecond`.
