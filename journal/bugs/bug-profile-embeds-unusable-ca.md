# `profile` embedded a certificate that phones cannot read

- **Found by:** The independent test of the operator's tools.
- **Symptom:** With a byte order mark in `ca.crt`, the servers worked, and the client library refused the profile.
- **Cause:** The file's bytes were copied unchecked.
- **Fix:** The profile holds the text that the servers read, after parsing it.
- **Test:** `LinkCommandTest.profileIgnoresAByteOrderMarkAndRefusesAnInvalidCertificate`.
- **Cost:** None known; not measured.
