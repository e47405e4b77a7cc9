# `keygen` created a new CA beside the old certificates

- **Found by:** The independent test of the operator's tools.
- **Symptom:** The directory was called complete, and TLS failed.
- **Cause:** An existing certificate was never verified.
- **Fix:** `keygen` verifies each certificate against `ca.crt`, and `signing.pub` against `signing.key`.
- **Test:** `KeygenCommandTest.refusesANewAuthorityBesideTheOldCertificates` and
  `refusesThePublicKeyOfAnotherSigningKey`.
- **Cost:** None known; not measured.
