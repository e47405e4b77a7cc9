# A rate measured in an overload outlasts it (open)

- **Found by:** The fault campaign, seed 970008, after the last change to the protocol.
- **Symptom:** The tower has 1.6 Mbit/s for 7 s. A zone of 79 blocks then sheds dependent layers until the run ends 35 s later; the motion from 32 s is 0.555.
- **Cause:** One head reports 111 kbit/s at 30 s, and 153 at 44 s. `DownlinkMeter` lets a rate that it has measured twice, over 3 s apart, double only every 30 s, as the link's own. 1b9a51d0 has that rule too.
  That head's block limits the tower rate of its zone.
- **Failed attempts:** Counting pauses towards the doubling again, as before the [fix for returning heads](bug-k4-late-recovery.md), left one of four seeds of this venue unrecovered, as many as now.
  Confirming a rate only after the estimate has really risen was not tried.
- **Test:** Expected to fail: `DownlinkMeterTest.shouldForgetRateThatWasMeasuredTwiceInOneOverload`.
