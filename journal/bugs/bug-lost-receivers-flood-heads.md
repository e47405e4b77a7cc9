# Phones skipped segments after several heads lost their receivers

- **Found by:** Simulations of the brief's venue, in which all five heads lose their receivers three times, a second apart.
- **Symptom:** A healthy phone skipped in 4 of 12 seeds, and one failover took 1.9 s.
- **Cause:** The former heads still learned of every generation from the edge, and asked the new heads for all of it, again and again. Repair took as many frames as the video, and their downloads took the slots for top-ups.
  Each also stayed a head for a second, beside a deputy without stripes.
- **Fix:** A covered phone whose radio falls silent for 360 ms asks for one generation per second, until it hears any frame. The edge hands a lost radio over [before the standbys take over](bug-k2-late-failovers.md).
- **Result:** No healthy phone skips in the 12 seeds, and the slowest failover takes 658 ms. The early handover alone left skips in 3 seeds; the limit on requests then took
  the segments that healthy phones completed over 800 ms after publication from 4,198 to 4.
- **Test:** `RelayFaultTest.headsThatLoseTheirReceiversInTurn_costNoOtherPhoneASegment` and `LadderTest.shouldAskForLittleRepairOnceItsRadioFallsSilent`; both failed before.
- **Cost:** If all heads fall silent and nobody else transmits, a lost request to members is repeated after a second.
