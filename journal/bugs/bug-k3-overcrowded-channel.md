# Replacements sent nothing useful on an overcrowded channel (mostly fixed)

- **Found by:** The plan for a ground of 100,000 seats; reproduced with 48 blocks of 6 phones on one channel.
- **Symptom:** 17 of 47 lost heads were replaced late or never. No phone skipped.
- **Cause:** A head has one frame in a cycle of about 500 ms. A replacement transmitted in time, but its first frames, and most of its later ones, were of segments that the neighbours had already delivered.
- **Fix:** In a cycle of over 250 ms, `StartBurst` sends three frames out of turn: of a generation under 400 ms old, and before that at most once of one that the heads are still sending.
- **Failed attempts:** Two frames of the newest generation left 24 late failovers in four seeds. Any arriving generation left 7 in six, because a weak phone is still receiving old ones. Only new generations left 2 in six, behind a key frame's backlog.
- **Result:** In 12 seeds, 1 of 558 failovers is late, at 1,261 ms; it was not traced. The plan of 100,000 seats was not repeated.
- **Test:** `RelayFaultTest.headsThatCrashOnAnOvercrowdedChannel_areReplacedWithinOneSecond`, which failed before.
- **Cost:** Up to eight frames out of turn for each new head.
