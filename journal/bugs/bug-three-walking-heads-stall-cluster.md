# Heads that walked away kept their turns

- **Found by:** The independent test of the emulator.
- **Symptom:** When three of five heads walked away, seated phones skipped segments for up to 35 s.
- **Cause:** Any frame counted as an audience, and beacons reach much further than video.
- **Fix:** Heads report the video frames that they send, and `AudienceMeter` divides what the standbys receive by that. A head hands over at 70 % of its earlier ratio to the best head. Its own history is the reference, so that a head at a block's rim stays.
- **Result:** No seated phone missed a segment in 18 simulations (both segment lengths, 1.4 and 3 m/s), nor in the two real-time runs that kept up. One of two runs that did not keep up had skips; its seed had none when repeated.
- **Limit:** The measurement needs three standbys. Smaller blocks keep the old detector.
- **Test:** `AudienceTest.shouldHandOverHeadsWhoseVideoIsHalfLost`.
- **Cost:** Up to 8 bytes per head's heartbeat. Not measured alone; see [the combined cost](../relaying-costs.md).
