# A rate measured in an overload outlasted it

- **Found by:** The fault campaign, seed 970008.
- **Symptom:** The tower had 1.6 Mbit/s for 7 s. A zone of 79 blocks then shed dependent layers until the run ended 35 s later; the motion from 32 s was 0.555.
- **Cause:** One head reported 111 kbit/s at 30 s, and 153 at 44 s. `DownlinkMeter` let a rate that it had measured twice, over 3 s apart, double only every 30 s, as the link's own.
  That head's block limited the tower rate of its zone.
- **Fix:** A second measurement confirms a rate only if the estimate had really risen. A confirmed rate then doubles in the time for which it has lasted, from 3 to 30 s. A phone cannot tell a slow link from a slow tower, but it can tell how long either has lasted.
- **Second cause:** The seed still failed. A head reported 63 kbit/s for 4 s, probably kept from the overload, and its block inherited that rate for its unmeasured successors without a time limit.
  A reported rate below 1 Mbit/s now counts only for 10 s after a head of the block has had a queue. Every phone then plays moving video from 28 s on; before, it showed key frames from 32 to 48 s.
- **Failed attempt:** Counting pauses towards the doubling again, as before the [fix for returning heads](bug-k4-late-recovery.md), left one of four seeds of this venue unrecovered.
- **Test:** `DownlinkMeterTest.shouldForgetRateThatWasMeasuredTwiceInOneOverload` and `shouldForgetRateThatRefutedARiseDuringAShortOverload`; `StaleDownlinkRateTest`.
