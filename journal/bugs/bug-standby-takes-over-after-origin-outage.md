# A network outage gave a stream to its standby

- **Found by:** The independent review of the publisher's fixes.
- **Symptom:** 3 of 7 outages of the origin's network changed the publisher.
- **Cause:** TCP connections resume seconds apart after an outage, and the reservation lasted 1 s.
- **Fix:** A standby that returns after 500 ms of silence or an election waits 5 s, unless the leader has heard the publisher since. A waiting publisher also prevents the stream's removal.
- **Test:** `StreamOwnershipTest.shouldWaitLongerForThePublisherIfTheStandbyWasCutOffToo`, `shouldNotRemoveAStreamWhosePublisherRestartedDuringAnElection`.
- **Cost:** If the publisher dies during an election or such an outage, the takeover needs 5 s.
