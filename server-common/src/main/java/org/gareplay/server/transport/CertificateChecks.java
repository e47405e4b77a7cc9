package org.gareplay.server.transport;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SNIHostName;

/** Finds the faults in a host's name and TLS files that would make its handshakes fail. */
final class CertificateChecks {
  static final String AUTHORITY_REMEDY = "remove ca.* and tls/ to replace the authority";
  private static final String HOST_REMEDY = "remove it and its key to renew the certificate";

  private CertificateChecks() {}

  static void checkHostName(String host) throws IOException {
    if (Address.isIpLiteral(host)) {
      return;
    }
    try {
      new Address(new SNIHostName(host).getAsciiName(), 0).toHttpUri().parseServerAuthority();
    } catch (IllegalArgumentException | URISyntaxException e) {
      throw new IOException(
          "host \"" + host + "\" is not valid in TLS and HTTP: " + e.getMessage(), e);
    }
  }

  static void checkHostFiles(KeyDirectory keys, String host)
      throws IOException, GeneralSecurityException {
    Path file = keys.getHostFile(host, "crt");
    Path authorityFile = keys.path().resolve(KeyDirectory.CA_CERTIFICATE);
    PrivateKey privateKey = KeyDirectory.readPrivateKey(keys.getHostFile(host, "key"));
    Certificate[] chain = KeyDirectory.readCertificates(file);
    if (!isKeyPair(privateKey, chain[0].getPublicKey())) {
      throw new IOException(file + " does not belong to its key; " + HOST_REMEDY);
    }
    checkExpiry(findIssuer(chain, file, authorityFile), authorityFile, AUTHORITY_REMEDY);
    checkExpiry(chain[0], file, HOST_REMEDY);
  }

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> publicKey.getAlgorithm();
            });
    try {
      signature.initSign(privateKey);
      byte[] emptyMessageSignature = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(emptyMessageSignature);
    } catch (GeneralSecurityException e) {
      // The keys differ in their algorithm or size.
      return false;
    }
  }

  private static Certificate findIssuer(Certificate[] chain, Path file, Path authorityFile)
      throws IOException {
    for (Certificate root : KeyDirectory.readCertificates(authorityFile)) {
      try {
        chain[chain.length - 1].verify(root.getPublicKey());
        return root;
      } catch (GeneralSecurityException ignored) {
        // Another certificate of the file may be the issuer.
      }
    }
    throw new IOException(file + " was not issued by ca.crt; " + HOST_REMEDY);
  }

  private static void checkExpiry(Certificate certificate, Path file, String remedy)
      throws IOException {
    Instant expiry = ((X509Certificate) certificate).getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new IOException(file + " expired at " + expiry + "; " + remedy);
    }
  }
}
