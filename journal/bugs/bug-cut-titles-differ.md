# Simultaneous cuts had different times in their titles

- **Found by:** The independent test of the pages (P8).
- **Symptom:** Four cameras gave 12:28, 12:21, 12:13 and 12:27.
- **Cause:** The title had the position on each stream's own timeline, which omits its pauses.
- **Fix:** It has the capture time since the match's first video.
- **Test:** `MomentTest.shouldGiveSimultaneousCutsOneTimeInTheirTitles`.
- **Cost:** Two titles can still differ by 1 s, because each camera rounds the end of such a cut to its own second.
