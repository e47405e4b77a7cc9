package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyGeneratorTest {
  private static final List<String> HOSTS = List.of("a.example", "origin2", "192.0.2.1", "fd00::1");

  @TempDir Path directory;

  @BeforeEach
  void generateKeys() throws IOException {
    KeyGenerator.generateKeys(directory, HOSTS);
  }

  @Test
  void shouldAcceptItsOwnFiles() throws IOException {
    assertThat(KeyGenerator.generateKeys(directory, HOSTS)).isEmpty();
  }

  @Test
  void shouldRefuseTheKeyOfAnotherCertificate() throws IOException {
    Files.copy(
        directory.resolve("tls/origin2.key"),
        directory.resolve("tls/a.example.key"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatIOException()
        .isThrownBy(this::generateKeys)
        .withMessageContaining("a.example.crt does not belong to its key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tls/a.example.crt", "ca.crt"})
  void shouldRefuseAnExpiredCertificate(String fileName) throws Exception {
    Path file = directory.resolve(fileName);
    var original = new X509CertificateHolder(KeyDirectory.readCertificates(file)[0].getEncoded());
    var builder =
        new X509v3CertificateBuilder(
            original.getIssuer(),
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(Instant.parse("2001-02-03T00:00:00Z")),
            original.getSubject(),
            original.getSubjectPublicKeyInfo());
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(
          builder.build(
              new JcaContentSignerBuilder("SHA256withECDSA")
                  .build(KeyDirectory.readPrivateKey(directory.resolve("ca.key")))));
    }

    assertThatIOException()
        .isThrownBy(this::generateKeys)
        .withMessageContaining(fileName + " expired at 2001-02-03");
  }

  @Test
  void shouldNameTheRemedyForALostAuthorityCertificate() throws IOException {
    Files.delete(directory.resolve("ca.crt"));

    assertThatIOException()
        .isThrownBy(this::generateKeys)
        .withMessageContaining("ca.crt is missing; copy it from any host");
  }

  @ParameterizedTest
  @ValueSource(strings = {"edge0.example.", "origin.2", "a..example", "a-.example"})
  void shouldRefuseAHostThatClientsCannotAddress(String host) {
    assertThatIOException()
        .isThrownBy(() -> KeyGenerator.generateKeys(directory, List.of(host)))
        .withMessageContaining("\"" + host + "\" is not valid in TLS and HTTP");
  }
}
