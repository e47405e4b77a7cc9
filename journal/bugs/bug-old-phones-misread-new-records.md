# Apps of 1b9a51d0 failed silently against the fixed servers

**Found by** the independent test of the phones' fixes. After a restore, such a phone got no earlier video and no callback. One that missed a change to longer segments reported 216,000 skips.

**Cause.** Two fixes changed the meaning of records, but not the wire version: wrapped keys in manifests, and reserved segment numbers.

**Fix.** Frames and tower messages are version 4, so an edge refuses such an app, and it reports that it needs an upgrade.

**Test.** The golden bytes of `FrameTest` and `TowerMessageTest`; `EnrolmentTest.shouldRefuseOtherProtocolVersions`.

**Cost.** Apps must be upgraded with the servers.
