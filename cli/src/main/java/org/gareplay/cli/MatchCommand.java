package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.backup.DirectoryRotation;
import org.gareplay.server.backup.DirectoryRotation.Revocations;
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
      DateTimeFormatter.ofPattern("'" + DirectoryRotation.NAME_INFIX + "'yyyyMMdd'T'HHmmss'Z'");

  /** What the commands that read a match share. */
  static final class BackupOptions {
    @Mixin private KeyOptions keys;

    @Option(
        names = "--allow-partial",
        description = "Accept a match that may lack acknowledged segments.")
    private boolean partialAllowed;

    Backups openBackups() throws IOException {
      return new Backups(keys.getKeys().readSigningKey(), partialAllowed);
    }
  }

  @Spec private CommandSpec spec;

  @Command(name = "backup", description = "Copy the whole match to a new directory, and verify it.")
  void createBackup(
      @Mixin BackupOptions options,
      @Option(
              names = "--data",
              paramLabel = "DIR",
              required = true,
              description =
                  "A stopped replica's data directory. Repeatable; the newest intact data is copied.")
          List<Path> dataDirectories,
      @Parameters(paramLabel = "BACKUP") Path backup)
      throws IOException {
    printJson(options.openBackups().createBackup(dataDirectories, backup));
  }

  @Command(name = "verify", description = "Check a backup's log and all its segment files.")
  void verifyBackup(@Mixin BackupOptions options, @Parameters(paramLabel = "BACKUP") Path backup)
      throws IOException {
    printJson(options.openBackups().verifyBackup(backup));
  }

  @Command(
      name = "restore",
      description = {
        "Copy a backup to a data directory, and verify it.",
        "Start the replica that replica_id names on it, and the others on empty directories."
      })
  void restoreBackup(
      @Mixin BackupOptions options,
      @Option(
              names = "--data",
              paramLabel = "DIR",
              required = true,
              description = "A new or empty directory.")
          Path dataDirectory,
      @Parameters(paramLabel = "BACKUP") Path backup)
      throws IOException {
    printJson(options.openBackups().restoreBackup(backup, dataDirectory));
    spec.commandLine()
        .getErr()
        .println(
            "The backup cannot know what followed it: repeat later 'rotate-key' and 'stream stop' commands. Repeat later 'ticket revoke' (by token), 'operator remove' and 'clip withdraw' commands too, unless the restored match shows them.");
  }

  @Command(
      name = "new",
      description = "Rename data directories and spools to DIR.until-TIME, and leave fresh ones.")
  void startNewMatch(
      @Option(
              names = "--reset-access",
              description = "Forget revoked season tickets. A retired signing.key stays retired.")
          boolean accessReset,
      @Option(
              names = "--allow-partial",
              description = "Accept a damaged directory that may lack revocations.")
          boolean partialAllowed,
      @Parameters(paramLabel = "DIR", arity = "1..*") List<Path> directories)
      throws IOException {
    Revocations carried = partialAllowed ? Revocations.READABLE : Revocations.ALL;
    DirectoryRotation.rotateDirectories(
        directories,
        SUFFIX_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC)),
        accessReset ? Revocations.NONE : carried,
        (source, target) ->
            printJson(
                Json.MAPPER
                    .createObjectNode()
                    .put("directory", source.toString())
                    .put("moved_to", target.toString())));
  }

  private void printJson(Object value) {
    spec.commandLine().getOut().println(Json.MAPPER.valueToTree(value).toString());
  }
}
