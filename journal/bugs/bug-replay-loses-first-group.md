# One in five in points hid the start of a replay

**Found by** the independent test of the pages, in Chromium. At 30 frames per second, fans saw no picture until the next key frame, for up to 1.9 s.

**Cause.** Since [the trimming](bug-k22-frames-outside-points.md), a replay can start at 1,866.667 ms. The page moved it by the rounded 1,867 ms, so its key frame lay before time 0,
and the browser dropped it with the frames that depend on it.

**Fix.** Every playlist, live video too, starts 1 ms after the element's time 0.

**Test.** `ReplayPageTest.presentsNoFrameOutsideInAndOutPoints` with an in point of 1,880 ms failed before. **Cost.** None.
