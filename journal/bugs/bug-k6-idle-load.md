# Load continued with nothing left to deliver

- **Found by:** The fault campaign.
- **Symptom:** Seeds 100010 and 100105 used 14 and 16 % of the airtime in their last second.
- **Cause:** [The padding](bug-k32-padding.md).
- **Fix:** Its deletion. They now use 1.8 and 1.0 %, and none of 48 small unseen seeds exceeded 1.2 %. Seeds 700005, 700080 and 700096 were not repeated.
- **Test:** `ReturningHeadTest.shouldNotRecodeExpiredVideoWhenReceiverReturnsInGapOfStream`.
- **Cost:** Not measured alone; see [the combined cost](../relaying-costs.md).
