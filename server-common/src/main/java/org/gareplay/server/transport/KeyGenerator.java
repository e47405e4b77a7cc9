package org.gareplay.server.transport;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.StagedPath;

/** Creates the key material of a deployment. It never overwrites a file. */
public final class KeyGenerator {
  private static final String SECRET_MODE = "rw-------";
  private static final String PUBLIC_MODE = "rw-r--r--";

  private final KeyDirectory keys;
  private final List<Path> createdFiles = new ArrayList<>();

  private KeyGenerator(KeyDirectory keys) {
    this.keys = keys;
  }

  /**
   * Creates whichever files {@code directory} lacks, with a certificate for each of {@code hosts}.
   * Fails if an existing file is invalid, and then leaves no new one.
   *
   * @return the files that were created
   */
  public static List<Path> generateKeys(Path directory, Collection<String> hosts)
      throws IOException {
    KeyGenerator generator = new KeyGenerator(new KeyDirectory(directory));
    checkPrivateKey(
        directory.resolve(KeyDirectory.SIGNING_KEY), directory.resolve(KeyDirectory.PUBLIC_KEY));
    checkPrivateKey(
        directory.resolve(KeyDirectory.CA_KEY), directory.resolve(KeyDirectory.CA_CERTIFICATE));
    Files.createDirectories(
        directory.resolve("tls"),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try {
      Directories.syncPath(directory.toAbsolutePath().resolveSibling(""));
      generator.generateSecrets(directory);
      generator.generateCertificates(directory, hosts);
    } catch (IOException e) {
      // Half of a key pair would make the next run fail.
      for (Path file : generator.createdFiles) {
        Files.delete(file);
      }
      throw e;
    }
    return generator.createdFiles;
  }

  private void generateCertificates(Path directory, Collection<String> hosts) throws IOException {
    try {
      CertificateAuthority authority = openAuthority(directory);
      for (String host : hosts) {
        CertificateChecks.checkHostName(host);
        generateCertificate(authority, host);
        CertificateChecks.checkHostFiles(keys, host);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(directory + ": cannot issue certificates: " + e.getMessage(), e);
    }
  }

  /** Writes a new file that only its owner can read; fails if {@code file} exists. */
  public static void writeSecretFile(Path file, byte[] content) throws IOException {
    writeNewFile(file, content, SECRET_MODE);
  }

  /** A new private key would not match the public half that other hosts already trust. */
  private static void checkPrivateKey(Path privateFile, Path publicFile) throws IOException {
    if (Files.exists(publicFile) && !Files.exists(privateFile)) {
      throw new IOException(
          publicFile
              + " exists without "
              + privateFile.getFileName()
              + "; run keygen in the complete key directory");
    }
  }

  private void generateSecrets(Path directory) throws IOException {
    List<String> fileNames =
        new ArrayList<>(List.of(KeyDirectory.SIGNING_KEY, KeyDirectory.TICKET_SECRET));
    for (Role role : Role.values()) {
      fileNames.add(role.getTokenFileName());
    }
    SecureRandom random = new SecureRandom();
    for (String fileName : fileNames) {
      byte[] secret = new byte[KeyDirectory.SECRET_BYTES];
      random.nextBytes(secret);
      writeIfAbsent(directory.resolve(fileName), formatHexLine(secret), SECRET_MODE);
      keys.readHex(fileName);
    }
    Path publicFile = directory.resolve(KeyDirectory.PUBLIC_KEY);
    String publicKeyLine = formatHexLine(SignedRecord.derivePublicKey(keys.readSigningKey()));
    writeIfAbsent(publicFile, publicKeyLine, PUBLIC_MODE);
    if (!keys.readPublicKeyHex().equals(publicKeyLine.strip())) {
      throw new IOException(
          publicFile + " does not belong to signing.key; remove it to derive it again");
    }
  }

  private CertificateAuthority openAuthority(Path directory)
      throws IOException, GeneralSecurityException {
    Path keyFile = directory.resolve(KeyDirectory.CA_KEY);
    Path certificateFile = directory.resolve(KeyDirectory.CA_CERTIFICATE);
    resolveInterruptedPair(keyFile, certificateFile);
    if (!Files.exists(keyFile)) {
      KeyPair pair = CertificateAuthority.generateKeyPair();
      writePair(keyFile, pair, certificateFile, CertificateAuthority.createRootCertificate(pair));
    } else if (!Files.exists(certificateFile)) {
      throw new IOException(
          certificateFile
              + " is missing; copy it from any host, or "
              + CertificateChecks.AUTHORITY_REMEDY);
    }
    return new CertificateAuthority(
        (X509Certificate) KeyDirectory.readCertificates(certificateFile)[0],
        KeyDirectory.readPrivateKey(keyFile));
  }

  private void generateCertificate(CertificateAuthority authority, String host)
      throws IOException, GeneralSecurityException {
    Path keyFile = keys.getHostFile(host, "key");
    Path certificateFile = keys.getHostFile(host, "crt");
    resolveInterruptedPair(keyFile, certificateFile);
    if (Files.exists(keyFile) != Files.exists(certificateFile)) {
      throw new IOException(
          "only one of "
              + keyFile
              + " and "
              + certificateFile
              + " exists; remove both to renew the certificate");
    }
    if (!Files.exists(keyFile)) {
      KeyPair pair = CertificateAuthority.generateKeyPair();
      writePair(keyFile, pair, certificateFile, authority.issueCertificate(host, pair.getPublic()));
    }
  }

  /** The certificate is durable under a pending name before its key exists. */
  private void writePair(Path keyFile, KeyPair pair, Path certificateFile, Object certificate)
      throws IOException {
    writeIfAbsent(getPendingFile(certificateFile), formatPem(certificate), PUBLIC_MODE);
    writeIfAbsent(keyFile, formatPem(new JcaPKCS8Generator(pair.getPrivate(), null)), SECRET_MODE);
    resolveInterruptedPair(keyFile, certificateFile);
  }

  /** Gives a pending certificate its name if its key was written, and otherwise deletes it. */
  private void resolveInterruptedPair(Path keyFile, Path certificateFile) throws IOException {
    Path pendingFile = getPendingFile(certificateFile);
    if (Files.exists(pendingFile) && Files.exists(keyFile) && Files.notExists(certificateFile)) {
      Files.move(pendingFile, certificateFile);
      // After a failure, a certificate stays if its key is an earlier run's.
      if (createdFiles.contains(keyFile)) {
        createdFiles.add(certificateFile);
      }
      Directories.syncPath(certificateFile.toAbsolutePath().resolveSibling(""));
    }
    createdFiles.remove(pendingFile);
    Files.deleteIfExists(pendingFile);
  }

  private static Path getPendingFile(Path certificateFile) {
    return Path.of(certificateFile + ".pending");
  }

  private void writeIfAbsent(Path file, String content, String mode) throws IOException {
    if (!Files.exists(file)) {
      try (StagedPath staged = new StagedPath(file)) {
        writeNewFile(staged.getPath(), content.getBytes(StandardCharsets.UTF_8), mode);
        staged.commitContent();
      }
      createdFiles.add(file);
    }
  }

  /** Sets the mode at creation, so that a secret is never readable by others. */
  private static void writeNewFile(Path file, byte[] content, String mode) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    Files.write(file, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
  }

  private static String formatHexLine(byte[] bytes) {
    return HexFormat.of().formatHex(bytes) + "\n";
  }

  private static String formatPem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
