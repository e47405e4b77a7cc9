package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the distribution's start script on this test's class path. */
class LauncherTest {
  @TempDir Path home;

  @ParameterizedTest
  @ValueSource(strings = {"", "LC_ALL=C", "LANG=xx_XX.UTF-8"})
  void decodesArgumentsAsUtf8WithoutUsableLocale(String locale) throws IOException {
    Path launcher = installLauncher();
    // The shell writes the argument's bytes, which this JVM's locale might not be able to.
    String command =
        "env -u LC_ALL -u LC_CTYPE -u LANG " + locale + " bash \"$0\" keygen $'--M\\xc3\\xbcller'";
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", command, launcher.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    byte[] error = builder.start().getErrorStream().readAllBytes();
    assertThat(new String(error, StandardCharsets.UTF_8)).contains("'--Müller'");
  }

  @Test
  void failsIfTheOutputCannotBeWritten() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("bash", installLauncher().toString(), "profile", "--help")
            .redirectOutput(new File("/dev/full"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    assertThat(builder.start().waitFor()).isEqualTo(2);
  }

  private Path installLauncher() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" "));
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Path jar = Files.createDirectory(home.resolve("lib")).resolve("classes.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return Files.copy(
        Path.of("..", "distribution", "bin", "gareplay"),
        Files.createDirectory(home.resolve("bin")).resolve("gareplay"));
  }
}
