# Top-ups kept a small tower overloaded

- **Found by:** The independent test of the planner, with `plan --sector-mbps 1.5` for 40 seats in two blocks.
- **Symptom:** After three heads crashed, motion stayed at 0.19 to 0.84 until the end on three of four seeds, and one failover was late. The fourth played the lowest rendition throughout, and 1b9a51d0 recovered on the worst.
- **Cause:** Stripes may take 65 % of a tower, and top-ups 30 %, but here records took 12 % too. Top-ups then delayed the stripes, so that every phone kept asking for top-ups.
- **Fix:** Records and control messages count twice against the top-ups' budget. Key layers keep a part of its burst.
- **Result:** Seeds 1, 2, 4, 5 and 6 have a motion of 1, and no violation.
- **Failed attempts:** A pause of 2 s after each congestion left a motion of 0.44 and 0.46. Counting the messages once left 1 and 0.72.
- **Test:** `DirectDownloadsTest.shouldServeOnlyKeyLayersWhereControlMessagesTakeWhatStripesLeave`.
- **Cost:** Where control messages take 15 % of a tower, only key layers and recovery are downloaded directly.
