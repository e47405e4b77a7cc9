# A phone whose records were all delayed played late

- **Found by:** An independent tester, as a lead: a starting phone without a tower link gave three `FULL` outcomes up to 330 ms late. Reproduced in virtual time.
- **Symptom:** With a playout delay of 400 ms, a phone that got its time proof and a segment 730 ms late played that segment.
- **Cause:** A phone assumes that its clock is at most three quarters of the playout delay behind, so that it skips no segment during its capture. It checked the round trip's upper bound
  only if that took over 1 s. With a playout delay under 1.3 s, a faster round trip could still exceed the assumption.
- **Fix:** It plays only while the upper bound is at most 70 ms past the deadline, whatever the round trip took.
- **Test:** `TimeRelayTest.shouldNotPlayLateIfRecordsAreAsDelayedAsTheProof`, which failed before.
- **Cost:** A phone whose fastest uplink and freshest record together take longer than the playout delay and 70 ms now skips, even if the video is in time. It cannot tell which direction is slow.
- **Not shown:** That the tester's run had this cause; its logs are gone. Its cores were saturated, and a thread that waits for a CPU delivers late whatever its clock says.
