package org.gareplay.server.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Locale;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/**
 * Reads the files that {@link KeyGenerator} writes. Each is read on demand, so a host needs only
 * those of its own role.
 */
public record KeyDirectory(Path path) {
  static final int SECRET_BYTES = 32;
  static final String SIGNING_KEY = "signing.key";
  static final String PUBLIC_KEY = "signing.pub";
  static final String TICKET_SECRET = "ticket.secret";
  static final String CA_CERTIFICATE = "ca.crt";
  static final String CA_KEY = "ca.key";

  /** Returns the origin's Ed25519 private key 0. */
  public byte[] readSigningKey() throws IOException {
    return HexFormat.of().parseHex(readHex(SIGNING_KEY));
  }

  /** Returns the public key that phones pin. */
  public String readPublicKeyHex() throws IOException {
    return readHex(PUBLIC_KEY);
  }

  public byte[] readTicketSecret() throws IOException {
    return HexFormat.of().parseHex(readHex(TICKET_SECRET));
  }

  public String readToken(Role role) throws IOException {
    return readHex(role.getTokenFileName());
  }

  /** Compares tokens in a time that does not depend on the content of {@code expected}. */
  public static boolean matchesToken(String presented, String expected) {
    return MessageDigest.isEqual(
        presented.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the PEM text of {@code ca.crt}. Fails if it holds no certificate. */
  public byte[] readAuthorityPem() throws IOException {
    Path file = path.resolve(CA_CERTIFICATE);
    readCertificates(file);
    return (readText(file) + "\n").getBytes(StandardCharsets.UTF_8);
  }

  /** Returns a context that trusts only the certificates in {@code ca.crt}. */
  public SSLContext createClientTlsContext() throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagerFactory().getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context: " + e.getMessage(), e);
    }
  }

  TrustManagerFactory createTrustManagerFactory() throws IOException {
    Path file = path.resolve(CA_CERTIFICATE);
    try {
      KeyStore store = createKeyStore();
      for (Certificate certificate : readCertificates(file)) {
        store.setCertificateEntry("ca" + store.size(), certificate);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + ": invalid certificate: " + e.getMessage(), e);
    }
  }

  /** Returns a client for the HTTP endpoints of this deployment. */
  public HttpClient createHttpClient() throws IOException {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(createClientTlsContext())
        .connectTimeout(Duration.ofSeconds(2))
        .build();
  }

  SSLContext createServerTlsContext(String host) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(createKeyManagerFactory(host).getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context for " + host + ": " + e.getMessage(), e);
    }
  }

  KeyManagerFactory createKeyManagerFactory(String host) throws IOException {
    try {
      char[] password = new char[0];
      KeyStore store = createKeyStore();
      store.setKeyEntry(
          "server",
          readPrivateKey(getHostFile(host, "key")),
          password,
          readCertificates(getHostFile(host, "crt")));
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(store, password);
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          getHostFile(host, "crt") + ": invalid certificate: " + e.getMessage(), e);
    }
  }

  Path getHostFile(String host, String extension) {
    return path.resolve("tls").resolve(new Address(host, 0).host() + "." + extension);
  }

  static Certificate[] readCertificates(Path file) throws IOException {
    byte[] pem = readText(file).getBytes(StandardCharsets.UTF_8);
    Collection<? extends Certificate> certificates;
    try {
      certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + ": invalid certificate: " + e.getMessage(), e);
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + ": expected a PEM certificate");
    }
    return certificates.toArray(new Certificate[0]);
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(readText(file)))) {
      Object content = parser.readObject();
      if (content instanceof PEMKeyPair pair) {
        content = pair.getPrivateKeyInfo();
      }
      if (content instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter().getPrivateKey(key);
      }
    }
    throw new IOException(file + ": expected an unencrypted PEM private key");
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    // The store is only in memory; JKS avoids the slow password hashing of PKCS #12.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  String readHex(String fileName) throws IOException {
    String text = readText(path.resolve(fileName));
    if (text.length() != 2 * SECRET_BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IOException(
          path.resolve(fileName) + ": expected " + 2 * SECRET_BYTES + " hexadecimal digits");
    }
    return text.toLowerCase(Locale.ROOT);
  }

  /** Returns the text without the byte order mark and white space that an editor may add. */
  private static String readText(Path file) throws IOException {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
          .replace("\uFEFF", "")
          .strip();
    } catch (NoSuchFileException e) {
      throw new IOException(file + ": no such file; create it with 'gareplay keygen'", e);
    }
  }
}
