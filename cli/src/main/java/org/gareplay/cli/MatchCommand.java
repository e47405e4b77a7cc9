package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.backup.DirectoryRotation;
import org.gareplay.server.transport.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code match} command. */
@Command(
    name = "match",
    description = {
      "Back up, verify or restore a match, or make room for a new one.",
      "Works on the directories of stopped servers, and never deletes or overwrites data."
    })
final class MatchCommand {
  private static final DateTimeFormatter SUFFIX_FORMAT =
      DateTimeFormatter.ofPattern("'.until-'yyyyMMdd'T'HHmmss'Z'");

  @Spec private CommandSpec spec;

  @Command(
      name = "backup",
      description = "Copy a replica's match to a new directory, and verify it.")
  void createBackup(
      @Mixin KeyOptions keys,
      @Option(
              names = "--data",
              paramLabel = "DIR",
              required = true,
              description = "The stopped replica's data directory.")
          Path dataDirectory,
      @Parameters(paramLabel = "BACKUP") Path backup)
      throws IOException {
    printJson(openBackups(keys).createBackup(dataDirectory, backup));
  }

  @Command(name = "verify", description = "Check a backup's log and all its segment files.")
  void verifyBackup(@Mixin KeyOptions keys, @Parameters(paramLabel = "BACKUP") Path backup)
      throws IOException {
    printJson(openBackups(keys).verifyBackup(backup));
  }

  @Command(
      name = "restore",
      description = {
        "Copy a backup to a data directory, and verify it.",
        "Start the replica that replica_id names on it, and the others on empty directories."
      })
  void restoreBackup(
      @Mixin KeyOptions keys,
      @Option(
              names = "--data",
              paramLabel = "DIR",
              required = true,
              description = "A new or empty directory.")
          Path dataDirectory,
      @Parameters(paramLabel = "BACKUP") Path backup)
      throws IOException {
    printJson(openBackups(keys).restoreBackup(backup, dataDirectory));
  }

  @Command(
      name = "new",
      description = "Rename data directories and spools to DIR.until-TIME, and leave empty ones.")
  void startNewMatch(@Parameters(paramLabel = "DIR", arity = "1..*") List<Path> directories)
      throws IOException {
    DirectoryRotation.rotateDirectories(
        directories,
        SUFFIX_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC)),
        (source, target) ->
            printJson(
                Json.MAPPER
                    .createObjectNode()
                    .put("directory", source.toString())
                    .put("moved_to", target.toString())));
  }

  private static Backups openBackups(KeyOptions keys) throws IOException {
    return new Backups(keys.getKeys().readSigningKey());
  }

  private void printJson(Object value) {
    spec.commandLine().getOut().println(Json.MAPPER.valueToTree(value).toString());
  }
}
