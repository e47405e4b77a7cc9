package org.gareplay.server.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The venue's private certificate authority. Keys are P-256, which Android 8 supports in TLS. */
record CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
  private static final Duration ROOT_VALIDITY = Duration.ofDays(3650);

  /** Apple platforms reject server certificates that are valid for more than 825 days. */
  private static final Duration HOST_VALIDITY = Duration.ofDays(820);

  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  static X509CertificateHolder createRootCertificate(KeyPair pair)
      throws IOException, GeneralSecurityException {
    X500Name name = new X500Name("CN=GaReplay venue CA");
    return signCertificate(
        createBuilder(name, name, pair.getPublic(), ROOT_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        pair.getPrivate());
  }

  X509CertificateHolder issueCertificate(String host, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    GeneralName hostName =
        new GeneralName(
            Address.isIpLiteral(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    return signCertificate(
        createBuilder(
                JcaX500NameUtil.getSubject(certificate),
                new X500Name("CN=GaReplay server"),
                publicKey,
                HOST_VALIDITY)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostName))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth)),
        privateKey);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("the CA key must be an EC key", e);
    }
  }
}
