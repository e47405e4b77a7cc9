# Phones that stopped reading exhausted an edge's memory

- **Found by:** The independent test a869-limits.
- **Symptom:** With 1,400 such phones, an edge grew to 5.3 GiB and stopped serving everybody.
- **Cause:** Unsent bytes were limited to 4 MiB per connection, without a total. An audit found the same for unhandled input (2 MB per connection), for interests in clips, and for late reports.
- **Fix:** Above 128 MiB in total, the largest write queues are closed; input has the same total. A phone has at most 32 interests, the largest counts reach the coordinator first, and a sample takes 8,192 late reports. The other collections of the edge expire, or grow only with the tickets, cameras and clips of the match.
- **Cost:** The edge's thread reads each connection's queue length ten times a second.
- **Test:** `PhoneServerTest.closesTheLargestQueueWhenAllTogetherExceedTheLimit`, `dropsMessagesOfAPhoneWithABacklogWhenAllTogetherExceedTheLimit`, `ClipViewersTest`, `AudienceCounterTest.shouldBoundTheLateReportsOfOneSample`.
