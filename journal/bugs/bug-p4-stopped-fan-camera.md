# Viewers of a stopped fan camera saw black for 35 s after its fan quit

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** Viewers left only a camera that had ended, and a stopped feed ends late, because it waits to save its last video. The ended camera still offered Resume.

**Fix.** Viewers watch the main camera while one of lower rank is stopped, and return when it resumes. An ended camera's button reads "Show its replays".

**Failed attempt.** The first fix compared the main camera with the first listed stream. The independent test of that fix let a warm-up end before the match, and viewers stayed black. The page now compares the two cameras' ranks.

**Test.** `LivePageTest.watchesMainCameraWhileAnotherOneIsStopped`. The cost was not measured.

**Later.** The comparison of ranks left viewers without video when the stopped fan's camera ranked first. The rule is now gone: any stopped camera is replaced by the first live one, as an ended one is. Stopping the main camera therefore moves its viewers to the next; to show nothing, stop all. The test is `LivePageTest.watchesAnotherCameraWhileTheFirstOneIsStopped`.
