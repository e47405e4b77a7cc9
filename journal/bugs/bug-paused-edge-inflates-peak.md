# A paused edge inflated the peak of viewers

- **Found by:** The test of the phones' fixes.
- **Symptom:** After a pause of an edge, `peak_viewers` exceeded the number of phones.
- **Cause:** A status that had waited in the socket was dated by its handling, when the other edge had already counted that phone.
- **Fix:** Presence is dated by the interval from the previous status, on the phone's clock.
- **Cost:** Three numbers per phone at each edge.
- **Test:** `AudienceCounterTest.shouldDateThePresenceOfDelayedStatusesByThePhonesClock`.
