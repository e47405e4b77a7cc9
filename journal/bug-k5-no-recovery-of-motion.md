# Scattered phones keep missing segments after all faults end (open)

- **Found by:** The fault campaign.
- **Cause:** In seed 297, heads and suppliers held all optional slots, so almost no top-up was served. Other causes were not traced.
- **Fix:** Suppliers leave one slot, and where fewer than three downloads run, a top-up may use half of the heads' reserve.
- **Open:** The motion of seed 297 from 32 s is 0.986 to 0.992 across builds, and that of 296 is 0.984 (0.992 before); the limit is 0.99. Disabling either window or the audience rule gave 296 0.992 to 0.995, so no single change explains it. Seeds 90817 and 100105 have 0.986 and 0.987.
- **Failed attempts:** On seed 297: more optional frames (0.979), less spare supply (0.991) and more offers by members (0.992) lie within that spread.
- **Test:** `EnvelopeTest` requires recovery on four of its six seeds. Expected to fail: `EnvelopeTest.sparseVenueHoldsAndRecovers`.
- **Cost:** Not measured alone; see [the combined cost](relaying-costs.md).
