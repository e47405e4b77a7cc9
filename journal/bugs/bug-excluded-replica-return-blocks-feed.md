# A brief return of an excluded replica blocked a feed's end

- **Found by:** An independent test of the fixes.
- **Symptom:** A healthy replica was `catching up` again, and `DELETE feeds/NAME` got 503 while the excluded one stayed down.
- **Cause:** Once it had heard both peers, the replica required their copies, although it had caught up on a current disk.
- **Fix:** It decides that once, when it has caught up.
- **Test:** The finder's script on real processes; none in CI.
- **Cost:** None.
