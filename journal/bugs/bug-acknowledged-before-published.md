# The leader acknowledged a segment before it published it

- **Symptom:** After a slow sync, the publisher had a signed manifest up to 894 ms before any edge. Its history then showed more than the playout delay between publication and deadline. An independent check of the promises found it.
- **Cause:** Two conditions said "published". The acknowledgement needed only a final deadline. The push also waits until the time that the deadline assumes, so that a quick commit does not lengthen the playout delay.
- **Fix:** A segment is acknowledged only once its log index is below the first change that the leader has not pushed. That covers repeated acknowledgements too.
- **Test:** `TimelineTest.shouldNotLengthenThePlayoutDelayWhenSlowDisksRecover` also bounds the delay that is left at each acknowledgement. All three cases failed before the fix.
