# A finally refused cut was published

- **Found by:** The independent tests a869-history (a paused leader) and a869-phones (a cut path to the edge).
- **Symptom:** The phone got `STREAM_STOPPED`, and the cut appeared for all fans once the camera was resumed.
- **Cause:** Each repetition is a command of its own. The phone took the refusal of one as final while an earlier one was still under way.
- **Fix:** A refusal is final only if one copy was sent. Otherwise the result is `UNCONFIRMED`, with the refusal's reason.
- **Cost:** A refusal that takes more than a second is less definite.
- **Test:** `FanCutTest.shouldNotReportARefusalAsFinalWhileAnEarlierCopyIsUnanswered`.
