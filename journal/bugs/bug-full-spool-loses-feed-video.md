# A briefly full disk lost a fan camera's acknowledged video

- **Found by:** The test of the feeds' fixes, at 250abfb0.
- **Symptom:** After 0.7 s with under 1 MiB free on the host, 1.8 s of video were lost, although both peers had the pieces.
- **Cause:** The publisher discarded the rest of the segment without an error. The host samples its disk once a second and missed it, so the checkpoint passed the segment.
- **Fix:** A feed's publisher fails on a full disk and leaves the segment open. The feed then moves to a peer, as after any I/O error.
- **Test:** `SpooledVideoTest.shouldFailInsteadOfDiscardingIfTheCallerCanRepeatTheVideo`.
- **Cost:** The fan starts a new recording after such a fault.
