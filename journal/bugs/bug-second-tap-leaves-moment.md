# A second tap on an offer left the moment

- **Found by:** The test of the pages (P13).
- **Symptom:** The second tap hit "Back to live", and an ended replay showed no offer.
- **Cause:** Both had the same position, and offers were only for live video.
- **Fix:** The offer is below that button, and also appears over an ended replay.
- **Cost:** None.
- **Test:** `MomentPageTest.staysInAMomentAfterASecondTapAndOffersTheNextAtItsEnd`.
