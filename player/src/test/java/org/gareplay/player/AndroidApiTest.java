package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.codehaus.mojo.animal_sniffer.SignatureChecker;
import org.codehaus.mojo.animal_sniffer.logging.PrintWriterLogger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vafer.jdependency.Clazz;
import org.vafer.jdependency.Clazzpath;

/**
 * Checks the library classes that the phone modules can reach against Android API 26. The Maven
 * profile {@code lint} checks the modules' own classes.
 */
class AndroidApiTest {
  private static final Path INPUT_DIRECTORY =
      Path.of(System.getProperty("android.check.directory"));
  private static final String OWN_PACKAGE = "org.gareplay.";
  private static final Clazzpath CLASS_PATH = new Clazzpath();

  @TempDir Path directory;

  @BeforeAll
  static void readRuntimeClassPath() throws Exception {
    CLASS_PATH.addClazzpathUnit(
        Path.of(FanServer.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
    for (Path dependency : readDependencies()) {
      CLASS_PATH.addClazzpathUnit(dependency);
    }
  }

  @Test
  void reachableLibraryClassesUseOnlyApi26() throws IOException {
    assertThat(listViolations(OWN_PACKAGE)).isEmpty();
  }

  @Test
  void reportsLibraryClassThatNeedsJdkNet() throws IOException {
    assertThat(listViolations("org.apache.hc.core5.http.impl.bootstrap.ServerBootstrap"))
        .anyMatch(line -> line.contains("HttpServer") && line.contains("jdk.net.Sockets"));
  }

  /** Checks the library classes that classes whose name has {@code rootPrefix} refer to. */
  private List<String> listViolations(String rootPrefix) throws IOException {
    Set<String> bundledNames =
        CLASS_PATH.getClazzes().stream().map(Clazz::getName).collect(Collectors.toSet());
    Set<String> reachableNames =
        CLASS_PATH.getClazzes().stream()
            .filter(root -> root.getName().startsWith(rootPrefix))
            .flatMap(root -> root.getTransitiveDependencies().stream())
            .map(Clazz::getName)
            .filter(name -> bundledNames.contains(name) && !name.startsWith(OWN_PACKAGE))
            .collect(Collectors.toCollection(TreeSet::new));
    assertThat(reachableNames).isNotEmpty();
    extractClasses(reachableNames);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    try (InputStream signature = Files.newInputStream(INPUT_DIRECTORY.resolve("api.signature"))) {
      SignatureChecker checker =
          new SignatureChecker(
              signature,
              bundledNames,
              new PrintWriterLogger(new PrintStream(log, true, StandardCharsets.UTF_8)));
      checker.setSourcePath(List.of());
      checker.process(directory);
    }
    return log.toString(StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.startsWith("[ERROR]"))
        .toList();
  }

  /** Reads jars as plain archives, because Android ignores their multi-release entries. */
  private void extractClasses(Set<String> names) throws IOException {
    Set<String> missingNames = new TreeSet<>(names);
    for (Path jar : readDependencies().stream().filter(Files::isRegularFile).toList()) {
      try (FileSystem archive = FileSystems.newFileSystem(jar)) {
        for (String name : names) {
          Path entry = archive.getPath(name.replace('.', '/') + ".class");
          if (Files.exists(entry)) {
            Files.copy(entry, directory.resolve(name + ".class"));
            missingNames.remove(name);
          }
        }
      }
    }
    assertThat(missingNames).as("classes that exist only for newer JDKs").isEmpty();
  }

  private static List<Path> readDependencies() throws IOException {
    String classPath = Files.readString(INPUT_DIRECTORY.resolve("classpath"));
    return Arrays.stream(classPath.split(File.pathSeparator)).map(Path::of).toList();
  }
}
