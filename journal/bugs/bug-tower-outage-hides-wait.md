# A phone without a tower link is missing from a camera's outage

- **Found by:** The test of the phones' fixes.
- **Symptom:** A phone beside a head waited 40 s for a camera without a tower link. `picture_share` was 0.73 instead of 0.58.
- **Cause:** Only the edge measures waits, between two statuses at most 15 s apart. After a longer silence it cannot tell a waiting phone from a sleeping one.
- **Fix:** None yet. The phone must measure its wait, and send it in its playback reports.
- **Cost:** None.
- **Test:** `LatePlaybackTest.shouldCountTheWaitOfAPhoneWithoutATowerLink`, expected to fail.
