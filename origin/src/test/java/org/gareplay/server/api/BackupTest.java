package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.backup.DirectoryRotation;
import org.gareplay.server.backup.DirectoryRotation.Revocations;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.SyncQueue;
import org.gareplay.server.transport.KeyDirectory;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up and restores the match of release 0.1.0, which has uploads and a key rotation. */
class BackupTest {
  @TempDir Path directory;
  private Backups backups;
  private Path backup;
  private Path data;
  private List<Path> sources;

  @BeforeEach
  void extractFixture() throws IOException {
    ReleaseFixture.extractFixture("0.1.0", directory);
    backups = new Backups(new KeyDirectory(directory.resolve("keys")).readSigningKey());
    backup = directory.resolve("backup");
    data = directory.resolve("origin-1");
    sources = List.of(data, directory.resolve("origin-2"));
  }

  @Test
  void shouldRestoreAllReplicasFromOneBackupAfterAnotherMatch() throws Exception {
    List<byte[]> expected;
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.publishRecording(
          "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      // Rejecting the pending upload deletes files that the log still names.
      origins.requestAsOperator(1, "POST clips/upload-26f6edc759/withdraw");
      expected = downloadMatch(origins, 1);
      assertThatThrownBy(() -> backups.createBackup(sources, backup))
          .hasMessageContaining("in use");
      assertThatThrownBy(() -> rotateOrigins(".first")).hasMessageContaining("in use");
    }
    Backups.Summary summary = backups.createBackup(List.of(data), backup);
    assertThat(summary.replicaId()).isOne();
    assertThat(backups.verifyBackup(backup)).isEqualTo(summary);

    rotateOrigins(".first");
    assertThat(directory.resolve("origin-1.first/log"))
        .hasSameBinaryContentAs(backup.resolve("log"));
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      assertThat(origins.requestAsOperator(0, "GET clips").path("clips")).isEmpty();
    }
    assertThatThrownBy(() -> backups.restoreBackup(backup, data))
        .isInstanceOf(FileAlreadyExistsException.class);

    rotateOrigins(".second");
    backups.restoreBackup(backup, data);
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        assertThat(downloadMatch(origins, id)).containsExactlyElementsOf(expected);
      }
    }
  }

  @Test
  void shouldRefuseAReplicaThatStoppedWhileTheOthersContinued() throws Exception {
    Path stoppedEarly = directory.resolve("origin-0");
    int segmentCount;
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.servers[0].close();
      origins.publishRecording(
          "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      segmentCount =
          Math.max(
              origins.servers[1].getReplica().getStatus().segmentCount(),
              origins.servers[2].getReplica().getStatus().segmentCount());
    }
    assertThatThrownBy(() -> backups.createBackup(List.of(stoppedEarly), backup))
        .hasMessageContaining("may lack acknowledged segments");
    assertThat(backup).doesNotExist();
    assertThat(backups.createBackup(List.of(stoppedEarly, data), backup).segmentCount())
        .isEqualTo(segmentCount);

    Path partial = directory.resolve("partial");
    Backups tolerant =
        new Backups(new KeyDirectory(directory.resolve("keys")).readSigningKey(), true);
    assertThat(tolerant.createBackup(List.of(stoppedEarly), partial).segmentCount())
        .isLessThan(segmentCount);
    assertThat(tolerant.verifyBackup(partial).partial()).isTrue();
    assertThatThrownBy(() -> backups.verifyBackup(partial)).hasMessageContaining("may lack");
    assertThatThrownBy(() -> backups.restoreBackup(partial, directory.resolve("copy")))
        .hasMessageContaining("may lack");
  }

  @Test
  void shouldNotContinueTheOldMatchAfterANewOneWasPreparedOnTwoHosts() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.close();
      DirectoryRotation.rotateDirectories(sources, ".old", Revocations.ALL, (source, target) -> {});
      origins.startServers();
      LoopbackOrigins.waitUntil(
          () ->
              String.valueOf(origins.servers[1].getReplica().getStatus().problem())
                  .contains("replicas [0] hold another match"));
      assertThat(origins.sendRequest(1, origins.adminToken, "GET clips").statusCode())
          .isEqualTo(503);

      origins.servers[0].close();
      DirectoryRotation.rotateDirectories(
          List.of(directory.resolve("origin-0")), ".old", Revocations.ALL, (source, target) -> {});
      origins.startServer(0);
      origins.waitUntilHealthy(1);
      assertThat(origins.requestAsOperator(1, "GET clips").path("clips")).isEmpty();
    }
  }

  @Test
  void shouldRestoreTheMatchThatWasJustRetired() throws Exception {
    backups.createBackup(sources, backup);
    rotateOrigins(".old");
    backups.restoreBackup(backup, data);
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      assertThat(origins.requestAsOperator(0, "GET clips").path("clips")).hasSize(4);
      LoopbackOrigins.waitUntil(() -> !Files.exists(data.resolve("restored")));
    }
  }

  @Test
  void shouldLeaveNoCopyOfACorruptSegmentFile() throws IOException {
    backups.createBackup(sources, backup);
    List<String> names = List.of(directory.toFile().list());
    String name = listSegmentFiles(backup).get(0);
    for (Path source : List.of(sources.get(0), sources.get(1), backup)) {
      flipMiddleByte(source.resolve(name));
    }
    Path copy = directory.resolve("copy");
    assertThatThrownBy(() -> backups.createBackup(sources, copy)).hasMessageContaining("corrupt");
    assertThatThrownBy(() -> backups.verifyBackup(backup)).hasMessageContaining("corrupt");
    assertThatThrownBy(() -> backups.restoreBackup(backup, copy)).hasMessageContaining("corrupt");
    assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void shouldRestoreTheIntactFilesIfAPartialMatchIsAllowed() throws Exception {
    Backups tolerant =
        new Backups(new KeyDirectory(directory.resolve("keys")).readSigningKey(), true);
    tolerant.createBackup(sources, backup);
    List<String> names = listSegmentFiles(backup);
    for (Path source : List.of(sources.get(0), sources.get(1), backup)) {
      flipMiddleByte(source.resolve(names.get(0)));
    }
    Path partial = directory.resolve("partial");
    assertThat(tolerant.createBackup(sources, partial).partial()).isTrue();
    assertThat(listSegmentFiles(partial)).isEqualTo(names.subList(1, names.size()));
    assertThat(tolerant.verifyBackup(backup).partial()).isTrue();

    rotateOrigins(".first");
    Path target = directory.resolve("origin-" + tolerant.verifyBackup(backup).replicaId());
    assertThat(tolerant.restoreBackup(backup, target).partial()).isTrue();
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      assertThat(origins.servers[0].getReplica().getStatus().replica().missingFileCount()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRetireTheSigningKeyIfDamageMayHideItsRotation(boolean endIntact) throws Exception {
    // Each start appends a record which proves that the earlier ones were durable.
    Path log = data.resolve("log");
    int fixtureBytes = (int) Files.size(log);
    new LoopbackOrigins(directory).close();
    byte[] bytes = Files.readAllBytes(log);
    Arrays.fill(bytes, endIntact ? 100 : 0, endIntact ? fixtureBytes : bytes.length, (byte) 0);
    Files.write(log, bytes);

    assertThat(CarriedAccess.collectRestrictions(new ReadOnlyDisk(data)).keyRetired()).isTrue();
  }

  @Test
  void shouldRetireTheSigningKeyIfAQuarantinedLogWasNeverReplaced() throws Exception {
    Path log = data.resolve("log");
    Files.write(log, new byte[(int) Files.size(log)]);
    try (FileDisk disk = new FileDisk(data)) {
      // The replica quarantines its log, and then waits for its peers.
      var unused =
          new ReplicatedLog(
              new ReplicaContext(
                  new ReplicaConfig(1, 3, StartMode.NORMAL),
                  disk,
                  new SyncQueue(disk, () -> {}),
                  (replicaId, message) -> {},
                  new SplittableRandom(0)));
    }

    assertThat(data.resolve("log.damaged")).exists();
    assertThat(CarriedAccess.collectRestrictions(new ReadOnlyDisk(data)).keyRetired()).isTrue();
  }

  @Test
  void shouldRestoreAWriteProtectedBackupAsWritableFiles() throws IOException {
    backups.createBackup(sources, backup);
    for (Path file : Directories.listEntries(backup)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
    }
    Path copy = directory.resolve("copy");
    backups.restoreBackup(backup, copy);

    for (String name : List.of("log", listSegmentFiles(copy).get(0))) {
      assertThat(Files.getPosixFilePermissions(copy.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void shouldRefuseADamagedOrTruncatedLogAndLeaveItUnchanged() throws IOException {
    backups.createBackup(sources, backup);
    byte[] log = Files.readAllBytes(backup.resolve("log"));
    Files.write(backup.resolve("log"), Arrays.copyOf(log, log.length - 1));
    assertThatThrownBy(() -> backups.verifyBackup(backup)).hasMessageContaining("hash");

    flipMiddleByte(data.resolve("log"));
    assertThatThrownBy(() -> backups.createBackup(List.of(data), directory.resolve("copy")))
        .hasMessageContaining("damaged");
    assertThat(data.resolve("log")).hasSize(log.length);
  }

  @Test
  void shouldRefuseAnotherKeyAndAnExistingBackup() throws IOException {
    assertThatThrownBy(() -> new Backups(new byte[32]).createBackup(sources, backup))
        .hasMessageContaining("different key");
    backups.createBackup(sources, backup);
    assertThatThrownBy(() -> backups.createBackup(sources, backup))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void shouldRenameNothingIfOneDirectoryIsForeign() {
    List<Path> directories = List.of(data, directory.resolve("keys"));
    assertThatThrownBy(
            () ->
                DirectoryRotation.rotateDirectories(
                    directories, ".old", Revocations.ALL, (source, target) -> {}))
        .hasMessageContaining("neither");
    assertThat(data.resolve("log")).exists();
  }

  @Test
  void shouldRenameNothingIfTheLastDirectoryCannotBeRenamed() throws IOException {
    // The suffix makes this name longer than the file system allows.
    Path spool = Files.createDirectory(directory.resolve("s".repeat(253)));
    Files.createFile(spool.resolve("lock"));
    List<String> names = List.of(directory.toFile().list());
    assertThatThrownBy(
            () ->
                DirectoryRotation.rotateDirectories(
                    List.of(data, spool), ".old", Revocations.ALL, (source, target) -> {}))
        .isInstanceOf(IOException.class);
    assertThat(data.resolve("log")).exists();
    assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void shouldRefuseAReplicaThatStoppedWhileTheThirdWasExcluded() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.servers[0].close();
      // The restart of replica 1 needs the exclusion, and makes it forget that replica 0 stopped.
      LoopbackOrigins.waitUntil(
          () ->
              origins.servers[1].getReplica().getStatus().replica().reachablePeerIds().size() == 1);
      origins.publishRecording(
          "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      origins.servers[1].close();
      origins.startServer(1);
      origins.waitUntilHealthy(1);
      origins.servers[1].close();

      assertThatThrownBy(() -> backups.createBackup(List.of(data), backup))
          .hasMessageContaining("may lack acknowledged segments");
    }
  }

  /** Replica 2 is sealed, and then replaced. Replica 0 misses the end of the continued match. */
  @Test
  void shouldNotCountASealedDirectoryThatAnotherOneProvesOutdated() throws Exception {
    Path replaced = directory.resolve("replaced");
    Instant start = Instant.now().minusSeconds(1);
    new LoopbackOrigins(directory).close();
    Files.move(directory.resolve("origin-2"), replaced);
    Backups.Summary summary = backups.createBackup(List.of(replaced), directory.resolve("early"));
    assertThat(Instant.parse(summary.lastEntryAt())).isBetween(start, Instant.now());
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.requestAsOperator(0, "POST clips/upload-26f6edc759/withdraw");
      origins.servers[0].close();
      origins.publishRecording(
          "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
    }
    List<Path> outdated = List.of(replaced, directory.resolve("origin-0"));

    assertThatThrownBy(() -> backups.createBackup(outdated, backup))
        .hasMessageContaining("may lack acknowledged segments");
    Path damaged = Files.createDirectory(directory.resolve("damaged"));
    flipMiddleByte(Files.copy(directory.resolve("origin-0/log"), damaged.resolve("log")));
    assertThatThrownBy(() -> backups.createBackup(List.of(replaced, damaged), backup))
        .hasMessageContaining("may lack acknowledged segments");
    flipMiddleByte(replaced.resolve("log"));
    assertThatThrownBy(() -> backups.createBackup(outdated, backup))
        .hasMessageContaining("may lack acknowledged segments");
  }

  @Test
  void shouldAcceptASealedDirectoryBesideOneThatProvesNothing() throws Exception {
    new LoopbackOrigins(directory).close();
    Backups.Summary expected = backups.createBackup(List.of(data), directory.resolve("alone"));
    Files.write(sources.get(1).resolve("log"), new byte[0]);

    Backups.Summary summary = backups.createBackup(sources, backup);

    assertThat(summary.partial()).isFalse();
    assertThat(summary.segmentCount()).isEqualTo(expected.segmentCount());
  }

  /** Root ignores the permissions, but would create the missing lock file. */
  @Test
  void shouldBackUpWriteProtectedDirectories() throws IOException {
    Files.write(data.resolve("lock"), new byte[0]);
    Files.setPosixFilePermissions(
        data.resolve("lock"), PosixFilePermissions.fromString("r--------"));
    Files.deleteIfExists(sources.get(1).resolve("lock"));

    assertThat(backups.createBackup(sources, backup).partial()).isFalse();
    assertThat(sources.get(1).resolve("lock")).doesNotExist();
  }

  @Test
  void shouldTakeEachFileFromADirectoryInWhichItIsIntact() throws IOException {
    List<String> names = listSegmentFiles(data);
    flipMiddleByte(sources.get(0).resolve(names.get(0)));
    Files.delete(sources.get(1).resolve(names.get(1)));
    assertThat(backups.createBackup(sources, backup)).isEqualTo(backups.verifyBackup(backup));
  }

  @Test
  void shouldMergeLogsThatAreDamagedInDifferentRecords() throws Exception {
    List<byte[]> expected;
    List<Path> all =
        IntStream.range(0, 3).mapToObj(id -> directory.resolve("origin-" + id)).toList();
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      expected = downloadMatch(origins, 1);
      origins.close();
      for (int id = 0; id < 3; id++) {
        byte[] log = Files.readAllBytes(all.get(id).resolve("log"));
        Arrays.fill(log, id * log.length / 3, id * log.length / 3 + 512, (byte) 0);
        Files.write(all.get(id).resolve("log"), log);
      }
      origins.startServers();
      LoopbackOrigins.waitUntil(
          () -> origins.servers[1].getReplica().getStatus().problem().contains("match backup"));
    }
    Backups.Summary summary = backups.createBackup(all, backup);
    rotateOrigins(".damaged");
    backups.restoreBackup(backup, all.get(summary.replicaId()));
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      assertThat(downloadMatch(origins, 1)).containsExactlyElementsOf(expected);
    }
  }

  @Test
  void shouldRefuseDirectoriesFromBeforeAndAfterARestore() throws IOException {
    backups.createBackup(sources, backup);
    Path restored = directory.resolve("restored");
    backups.restoreBackup(backup, restored);
    List<Path> mixed = List.of(restored, directory.resolve("origin-0"));
    assertThatThrownBy(() -> backups.createBackup(mixed, directory.resolve("copy")))
        .hasMessageContaining("different matches");
  }

  @Test
  void shouldKeepTheMarkerIfTheRestoreFails() throws IOException {
    backups.createBackup(sources, backup);
    rotateOrigins(".old");
    flipMiddleByte(backup.resolve(listSegmentFiles(backup).get(0)));
    assertThatThrownBy(() -> backups.restoreBackup(backup, data)).hasMessageContaining("corrupt");
    assertThat(data.toFile().list()).containsExactly("new-match");
  }

  /** A mount point cannot be replaced, and a new file system has {@code lost+found}. */
  @Test
  void shouldRestoreIntoTheExistingDirectoryWithoutReplacingIt() throws IOException {
    backups.createBackup(sources, backup);
    Path mountPoint = Files.createDirectories(directory.resolve("disk/lost+found")).getParent();
    Object inode = Files.getAttribute(mountPoint, "fileKey");
    backups.restoreBackup(backup, mountPoint);
    assertThat(Files.getAttribute(mountPoint, "fileKey")).isEqualTo(inode);
    assertThat(mountPoint.resolve("log")).hasSameBinaryContentAs(backup.resolve("log"));
  }

  @Test
  void shouldGiveNewFilesTheOwnerOfTheDataDirectory() throws IOException {
    Assumptions.assumeTrue(System.getProperty("user.name").equals("root"), "chown needs root");
    backups.createBackup(sources, backup);
    Files.setAttribute(data, "unix:uid", 65534);
    rotateOrigins(".old");
    assertThat(Files.getOwner(data.resolve("new-match"))).isEqualTo(Files.getOwner(data));
    backups.restoreBackup(backup, data);
    for (String name : data.toFile().list()) {
      assertThat(Files.getAttribute(data.resolve(name), "unix:uid")).as(name).isEqualTo(65534);
    }
  }

  @Test
  void shouldRememberEveryRetiredMatch() throws Exception {
    rotateOrigins(".first");
    byte[] firstMarker = Files.readAllBytes(data.resolve("new-match"));
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      LoopbackOrigins.waitUntil(
          () -> origins.servers[1].getReplica().queryMatch(match -> match.getMatchId() != 0));
    }
    rotateOrigins(".second");
    assertThat(Files.readAllBytes(data.resolve("new-match"))).startsWith(firstMarker).hasSize(16);
  }

  @Test
  void shouldRestoreTheManualsExampleOnTheReplicaThatItBacksUp() throws IOException {
    String manual = Files.readString(Path.of("../docs/deployment.md"));
    Matcher commands =
        Pattern.compile("(?m)^gareplay match (?:backup|restore) .*--data (\\S+)").matcher(manual);
    List<String> directories = commands.results().map(command -> command.group(1)).toList();
    assertThat(directories).hasSize(2).containsOnly(directories.get(0));
  }

  private static List<String> listSegmentFiles(Path source) {
    return Stream.of(source.toFile().list())
        .filter(name -> name.startsWith("segment-"))
        .sorted()
        .toList();
  }

  private void rotateOrigins(String suffix) throws IOException {
    DirectoryRotation.rotateDirectories(
        IntStream.range(0, 3).mapToObj(id -> directory.resolve("origin-" + id)).toList(),
        suffix,
        Revocations.ALL,
        (source, target) -> {});
  }

  private static List<byte[]> downloadMatch(LoopbackOrigins origins, int id) throws Exception {
    List<String> paths = new ArrayList<>(List.of("clips", "clips/upload/preview"));
    origins
        .requestAsOperator(id, "GET streams/live/segments")
        .findValuesAsText("segment")
        .forEach(number -> paths.add("streams/live/segments/" + number));
    List<byte[]> bodies = new ArrayList<>();
    for (String path : paths) {
      var response = origins.sendRequest(id, origins.adminToken, "GET " + path);
      assertThat(response.statusCode()).as(path).isEqualTo(200);
      bodies.add(response.body());
    }
    return bodies;
  }

  private static void flipMiddleByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
