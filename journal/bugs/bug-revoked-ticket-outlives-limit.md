# A revoked ticket outlived its 60 s

- **Found by:** The independent check of recorded histories.
- **Symptom:** It played video captured 68 s after the revocation.
- **Cause:** After an outage, the exposed key encrypted for another 25 s from the late release.
- **Fix:** A key expires 50 s after its first revocation. The leader encrypts nothing after that until the successor is released.
- **Test:** `ContentKeyTest.shouldEncryptNothingUnderKeyOfRevokedTicketAfter52SecondsDespiteAnOutage`.
- **Cost:** After such an outage, phones get less than 25 s to fetch the key, or no time. The resulting skips were not measured.
