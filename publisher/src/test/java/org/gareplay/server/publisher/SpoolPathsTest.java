package org.gareplay.server.publisher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolPathsTest {
  private Path directory;
  private Path venueFile;
  private Path workingDirectory;

  @BeforeEach
  void createVenue(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.toRealPath();
    venueFile = Files.createFile(directory.resolve("venue.json"));
    workingDirectory = Files.createDirectory(directory.resolve("elsewhere"));
  }

  @Test
  void shouldNotDependOnTheWorkingDirectory() throws IOException {
    Files.createDirectories(workingDirectory.resolve("spool/live"));
    Path link = Files.createSymbolicLink(workingDirectory.resolve("venue.json"), venueFile);

    assertThat(findDefault(venueFile, workingDirectory))
        .isEqualTo(findDefault(venueFile, directory))
        .isEqualTo(findDefault(link, workingDirectory))
        .isEqualTo(directory.resolve("spool/live"));
  }

  @ParameterizedTest
  @ValueSource(strings = {".spool", ".spool.withheld"})
  void shouldUseAnEarlierReleasesSpoolWhileItHoldsVideo(String suffix) throws IOException {
    createSegment(workingDirectory, suffix);

    assertThat(findDefault(venueFile, workingDirectory))
        .isEqualTo(workingDirectory.resolve("spool/live"));
  }

  @Test
  void shouldNameBothSpoolsIfBothHoldVideo() throws IOException {
    createSegment(workingDirectory, ".spool");
    createSegment(directory, ".spool");

    assertThat(findDefault(venueFile, directory)).isEqualTo(directory.resolve("spool/live"));
    assertThatThrownBy(() -> findDefault(venueFile, workingDirectory))
        .hasMessageContainingAll(
            workingDirectory.resolve("spool/live").toString(),
            directory.resolve("spool/live").toString());
  }

  @Test
  void shouldUseTheStateDirectoryIfTheVenueIsNoRegularFile() throws IOException {
    assertThat(findDefault(Path.of("/dev/null"), workingDirectory))
        .isEqualTo(directory.resolve("state/spool/live"));
  }

  @Test
  void shouldShortenALocationToOneWireString() throws IOException {
    Path spool = Files.createDirectories(directory.resolve("a".repeat(250)).resolve("live"));

    assertThat(SpoolPaths.describeLocation(spool)).hasSize(255).endsWith("a/live");
  }

  private Path findDefault(Path venue, Path currentDirectory) throws IOException {
    return SpoolPaths.findDefault("live", venue, directory.resolve("state"), currentDirectory);
  }

  private static void createSegment(Path base, String suffix) throws IOException {
    Files.createFile(
        Files.createDirectories(base.resolve("spool/live")).resolve("0".repeat(16) + suffix));
  }
}
