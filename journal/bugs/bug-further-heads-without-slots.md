# Sparse venues added heads without slots, and dropped them again

- **Found by:** The fault campaign's seed 296, whose false takeovers rose from 25 at baccf754 to 113.
- **Cause:** A replay that is cut from the live stream counts as a recovery, for which most blocks of one head got a second. Their shares had no slot for it, so it added no downlink. Dropping it removed a healthy head, 73 times.
- **Fix:** A block gets the further head only if its share has a slot for it and one for direct downloads.
- **Result:** With the other fixes of 8a293ef6, seed 296 has 14 false takeovers; `motion_share` rose from 0.964 to 0.973, and `played_mbps` from 0.55 to 0.59. Later changes to the shares were not measured on it.
- **Test:** `RelayFaultTest.recoveryWithoutASpareSlot_addsAndDropsNoHead`; its scenario had a false takeover before.
- **Cost:** None measured.
