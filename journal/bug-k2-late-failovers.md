# Failover exceeds 1 s under random faults (open)

- **Found by:** The fault campaign, and the independent test of the emulator.
- **Fix:** The fixes of [K1](bug-k1-congested-edge-change.md) and [K7](bug-k7-skips-during-failover.md), and a lost substitute is no longer the first choice for its own replacement. The two reported cases with 100 phones, a fault on the replacement and three mute heads, now take 822 and 788 ms; they were not traced, so that may be chance.
- **Open:** 4 of 48 small unseen seeds miss, as many as before the changes, under the same clock. **No gain is shown.** The late failovers of the 100,000-seat plan (K3) were not examined.
- **Failed attempt:** Giving an idle head symbols after 360 ms instead of 1 s did not help seed 810199.
- **Test:** Expected to fail: `LostSubstituteTest.shouldReplaceBothHeadAndDeputyOverSlowLink`.

| Seed | Time | Cause |
|---|---|---|
| 810025 | 2.4 s | Both edges fail in turn as two heads do, over a round trip of 400 ms. |
| 810078 | 1.2 s | A surplus deputy fails 17 ms before its dismissal. The holder is replaced in 833 ms, but the deputy has its own clock. |
| 810158 | 1.1 s | A planned handover begins just after the head has lost its receiver. |
| 810199 | 1.3 s | A quiet scene has a twentieth of the bitrate; a share is at least a sixteenth of the lost head's rate. |
| 700042 | 9.2 s | A retiring head is mute for 80 ms and steps down. All leases are served, but one clock runs on. |
| 700067 | 1.5 s | Both edges are paused while all four phones of a block are mute. |

The review of these fixes found a quiet scene in which failover takes 1,026 ms instead of 248 ms with the padding; no phone skips.
