# `keygen` calls unusable TLS files complete

**Finder.** The independent test of the operator's tools, as leads.

**Symptom.** `keygen` reported a complete directory for a certificate beside another one's key, and for an expired certificate. It issued certificates
for `edge0.example.` and `origin.2`, which TLS and HTTP clients refuse to address. With only `ca.crt` missing, it advised running `keygen`.

**Cause.** It checked only that the files parse, and their issuer. A key store accepts any key with any certificate.

**Fix.** `CertificateChecks` verifies a signature of the key with the certificate, the expiry of the certificate and its issuer, and the host name
with the classes that the clients use. Each message names its remedy. Servers and the venue file accept what they did before.

**Test.** `KeyGeneratorTest`; its eight refusals failed before the fix.

**Cost.** `keygen` exits with 2, and issues no tickets, until such a file is renewed.
