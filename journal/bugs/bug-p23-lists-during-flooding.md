# The fan's lists froze during flooding

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** Baseline phones reported no directory, and received no clip entries.

**Fix.** Baseline edges send each entry to their phones, which report both. Their tower load includes those entries.

**Test.** `DemoTest.fansListsFollowDuringFloodingAndAnOpenReplayContinuesAfterIt`. The cost was not measured.
