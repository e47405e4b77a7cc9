# A load that failed after a cold start was tried again

- **Found by:** The fault campaign, seed 960305.
- **Symptom:** After a replay, live video returned from 1.6 to 4 Mbit/s, and up to 15 of 196 phones missed each of three segments. The motion from 32 s was 0.980; the limit is 0.99.
- **Cause:** Its phones start at 20 s. The top rendition had already failed several times, with up to 132 of 137 phones asking for top-ups, but the controller ignored all failures for 10 s after a zone's first measurement.
  The replay then hid the overload, and the margin was still 1 when it ended.
- **Fix:** From 5 s on, a failure counts if the load is at least 60 % of the goodput. A lower load cannot explain it.
- **Result:** Seed 960305 reaches 0.9989, but other draws alone gave 0.9943 to 0.9994. Of 14 other small seeds, 11 are unchanged. The motion of 960170 from 32 s rose from 0.983 to 1, at 2.0 instead of 2.2 Mbit/s;
  960330 fell from 2.0 to 1.6 Mbit/s, and 960163 rose from 2.1 to 2.8. A full bowl was not measured.
- **Failed attempts:** Counting every failure from 5 s on, and a load that was lowered under pressure, cut the bitrate of five of 13 seeds, one from 1.8 to 0.4 Mbit/s. Only one of them gained motion.
- **Test:** `RateControlTest.shouldStepDownSoonAfterColdStartOnlyNearGoodput` and `EnvelopeTest.venueWithScatteredBlockRecovers`; both failed before.
- **Cost:** 8 bytes per zone in the schedule. A venue finds its highest load by trying it, so some phones still miss segments until a failure is reported.
