# A returning edge blamed the tower

- **Symptom:** For 15 s after an edge's restart, `status` said that full quality needs 119 % of the tower, at 6 % load.
- **Cause:** While heads move back, one schedule of 200 ms counts about one head's downlink. In a simulation of the demo, the block's capacity read 4,781 kbit/s between readings of 25,406 and 27,292,
  which is a demand of 1.15. The status kept the highest demand of its window.
- **Fix:** A demand counts only if two samples, 1 s apart, both reach it. The scheduler still sees the low reading.
- **Test:** `StatusWindowTest.ignoresTheTowerDemandOfOneScheduleAfterAChangeOfEdge`.
- **Cost:** A slow tower is named up to 2 s later.
