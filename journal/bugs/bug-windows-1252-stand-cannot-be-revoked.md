# A stand from a Windows-1252 list could not be revoked

- **Found by:** The independent test a869-operator.
- **Symptom:** A typographic apostrophe or dash in a stand made its seats `invalid`.
- **Cause:** The list was decoded as ISO 8859-1.
- **Fix:** It is decoded as Windows-1252 where that is valid. `SeatName` maps the control characters that were stored.
- **Test:** `SeatRevocationTest`, also on the seats of a869f147.
