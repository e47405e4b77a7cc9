# Failover is late beside forged feedback (open)

- **Found by:** The promise check: `forge-feedback` takes 1.35 to 1.75 s in its three formats. An earlier build took 756 ms in `basic`; the change that made the difference was not identified.
- **Cause:** Heads fill their turns with repair that nobody needs. The clock counts only a replacement's useful frames, but all frames of the other heads.
- **Attempt:** Heads ignored a sender that keeps claiming impossible deficits, as members do. All three formats then held, within 335 ms. It came too late for the full checks, and is not included.
  Under a forged address, it would also deny an honest phone the heads' repair.
- **Test:** Expected to fail: `RelayFaultTest.headsThatCrashBesideForgedFeedback_areReplacedWithinOneSecond`.
