# A revoked season ticket worked at the start of the next match

- **Found by:** The independent check of recorded histories.
- **Symptom:** A replica that had missed the revocation accepted the ticket for up to 472 ms.
- **Cause:** Each replica waited only for the revocations that it carried itself.
- **Fix:** A replica that carries any confirms no read and no leadership. Every majority contains one.
- **Test:** `CarriedAccessTest.shouldAcceptNoTicketThatAMajorityHasRevoked`.
- **Cost:** 1 byte per answer to a ping.
