# A slow tower was named as the channel

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The larger demand was named. The tower's queue inflates the channel's, and the tower's estimate oscillates as edges probe it.

**Fix.** The tower is named whenever it fell short in the last 15 s. In the demo that named it throughout 80 s at 3 Mbit/s, but the channel for 30 s of the recovery; an unbroken shortage now stays the tower's for up to a minute.

**Test.** `StatusWindowTest`, `DashboardHealthTest.blamesASlowTowerAndNotTheChannel`. The cost was not measured.
