# The demo's replay froze after a protocol switch

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The emulated phone restarts behind one client, which restored only its settings.

**Fix.** The client repeats unfinished clip requests.

**Test.** `DemoTest.fansListsFollowDuringFloodingAndAnOpenReplayContinuesAfterIt`. The cost was not measured.
