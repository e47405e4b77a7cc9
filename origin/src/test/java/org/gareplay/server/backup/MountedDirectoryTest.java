package org.gareplay.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.StagedPath;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MountedDirectoryTest {
  private static final List<String> FILE_NAMES = List.of("0.spool", "1.spool", "lock");

  @TempDir Path volume;

  @BeforeEach
  void createSpool() throws IOException {
    Files.createDirectories(volume.resolve("lost+found"));
    for (String name : FILE_NAMES) {
      Files.writeString(volume.resolve(name), name);
    }
  }

  @Test
  void shouldKeepEachMatchInItsOwnSubdirectory() throws IOException {
    assertThat(rotateVolume(".first")).containsExactly(volume.resolve("match.first"));
    assertThat(rotateVolume(".unused")).isEmpty();
    createSpool();
    rotateVolume(".second");

    assertThat(listNames(volume)).containsExactly("lost+found", "match.first", "match.second");
    assertHoldsSpool(volume.resolve("match.first"));
    assertHoldsSpool(volume.resolve("match.second"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void shouldRefuseServersUntilAnInterruptedRotationIsRepeated(int movedCount) throws IOException {
    Files.createFile(volume.resolve(FileDisk.INCOMPLETE_ROTATION_FILE));
    Path incomplete = Files.createDirectory(volume.resolve("match.first.incomplete"));
    for (String name : FILE_NAMES.subList(0, movedCount)) {
      Files.move(volume.resolve(name), incomplete.resolve(name));
    }

    assertThatThrownBy(() -> new FileDisk(volume)).hasMessageContaining("run it again");
    assertThat(DirectoryRotation.isUnused(volume)).isFalse();
    rotateVolume(".second");

    assertThat(listNames(volume)).containsExactly("lost+found", "match.second");
    assertHoldsSpool(volume.resolve("match.second"));
  }

  @Test
  void shouldNotTakeAnOrdinaryDirectoryForAMountPoint() throws IOException {
    assertThat(StagedPath.isMounted(volume.resolve("lost+found"))).isFalse();
    assertThat(listNames(volume)).hasSize(FILE_NAMES.size() + 1);
  }

  private List<Path> rotateVolume(String suffix) throws IOException {
    List<Path> targets = new ArrayList<>();
    DirectoryRotation.rotateDirectories(
        List.of(volume),
        suffix,
        DirectoryRotation.Revocations.ALL,
        (source, target) -> targets.add(target),
        directory -> true);
    return targets;
  }

  private static void assertHoldsSpool(Path archive) throws IOException {
    assertThat(listNames(archive)).isEqualTo(FILE_NAMES);
    FILE_NAMES.subList(0, 2).forEach(name -> assertThat(archive.resolve(name)).hasContent(name));
  }

  private static List<String> listNames(Path directory) throws IOException {
    return Directories.listEntries(directory).stream()
        .map(entry -> entry.getFileName().toString())
        .toList();
  }
}
