# Failover was late beside forged feedback

- **Found by:** The promise check: `forge-feedback` took 1.35 to 1.75 s in its three formats.
- **Cause:** Each head answered a forger with up to four copies of every generation that it named, also past its deadline. The clock counts only a replacement's useful frames, but all frames of the other heads.
- **Fix:** For an address that keeps claiming impossible deficits, all heads together send about one copy of a generation in 2.5 s. The three formats then took 554 to 744 ms.
- **Rejected:** Ignoring such an address, as members do, would let a forger deny any phone the heads' repair. Repair is a broadcast, so the one copy also serves the address's owner.
- **Test:** `RelayFaultTest.headsThatCrashBesideForgedFeedback_areReplacedWithinOneSecond`, which failed before, and `ForgedFrameTest.shouldRepairPhoneUnderWhoseAddressImpossibleDeficitsAreClaimed`.
