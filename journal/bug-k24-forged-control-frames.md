# Forged control frames lower the quality (open)

- **Found by:** The threat model and the promise check.
- **Fix:** A head that begins to withhold half of its video is now [replaced](bug-three-walking-heads-stall-cluster.md).
  One that does so from its appointment looks like a weak radio, so any head that stays below 65 % of the best is handed over, at most twice a minute per cluster
  (`AudienceTest.shouldReplaceHeadThatAlwaysWithholdsHalf`, which failed before).
- **Open:** Three phones with forged feedback lower the rendition. Frames carry no authentication, so forged addresses remain; no fix was attempted.
- **Test:** Expected to fail: `RelayFaultTest.forgedFeedback_keepsTheRendition`.
