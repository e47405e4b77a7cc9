package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.entry.AccessBackup;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.AuditNote;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.AuditLog;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountTest {
  private static final Account ANNA = createAccount("anna");
  private static final Actor ANNA_ACTOR = new Actor(ANNA.name(), ANNA.tokenHash());

  @TempDir Path directory;
  private final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNeverShowAnAccountWhoseRemovalOneReplicaMissed(int laggingId) throws IOException {
    List<Account> others =
        IntStream.range(0, 2 * Command.MergeAccounts.MAX_COUNT)
            .mapToObj(index -> createAccount("operator-" + index))
            .toList();
    for (int id = 0; id < 3; id++) {
      List<Account> accounts = new ArrayList<>(id == laggingId ? List.of() : others);
      accounts.add(id == laggingId ? ANNA : ANNA.asRemoved());
      startCarrier(id, accounts);
      cluster.nodes.get(id).sendDelayUs = id == laggingId ? 1000 : 30_000;
    }
    List<List<Account>> answers = new ArrayList<>();
    for (int stepCount = 0; stepCount < 500; stepCount++) {
      cluster.readEachReplica(origin -> answers.add(origin.getAccounts().listAccounts()));
      cluster.advanceMs(10);
    }

    assertThat(Set.copyOf(answers)).hasSize(1);
    assertThat(answers.get(0)).containsExactlyInAnyOrderElementsOf(others);
  }

  @Test
  void shouldRefuseAWaitingCommandOnceItsOperatorIsRemoved() {
    cluster.advanceMs(5000);
    addAnna();
    List<CommandResult> results = new ArrayList<>();
    Command moment = new Command.CutMoment("goal", "", 5000, 1000, 2000, List.of(), 1);
    cluster
        .nodes
        .get(1)
        .scheduleCall(
            cluster.nowUs,
            () ->
                cluster
                    .getOrigin(1)
                    .submitCommand(cluster.nowUs, moment, ANNA_ACTOR, results::add));
    cluster.advanceMs(500);
    execute(new Command.RemoveAccount("anna"), Actor.ADMIN_TOKEN).requireOk();
    cluster.advanceMs(3000);

    assertThat(results).extracting(CommandResult::status).containsExactly(Status.FORBIDDEN);
    assertThat(cluster.getOrigin(1).getMatch().getCatalogue().getClipCount()).isZero();
  }

  @Test
  void shouldKeepTheAuditLogAndASecondCopyOfTheAccountsThroughAPowerLoss() {
    cluster.advanceMs(5000);
    addAnna();
    execute(new Command.CutClip("goal", "Goal", "live", 0, 0), ANNA_ACTOR).requireOk();
    execute(new Command.SetClipPinned("goal", false), ANNA_ACTOR).requireOk();
    assertThat(execute(new Command.SetClipTitle("other", "x"), ANNA_ACTOR).isOk()).isFalse();
    execute(new Command.RemoveAccount("anna"), ANNA_ACTOR).requireOk();
    long removedAtMs = cluster.nowUs / 1000;
    cluster.advanceMs(100);
    IntStream.range(0, 3).forEach(cluster::crashNode);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(5000);

    for (int id = 0; id < 3; id++) {
      List<AuditLog.Entry> entries =
          cluster.getOrigin(id).getMatch().getAuditLog().listEntries(Integer.MAX_VALUE, 10);
      assertThat(entries)
          .extracting(AuditLog.Entry::note)
          .containsExactly(
              new AuditNote("anna", "remove_operator", "anna", ""),
              new AuditNote("anna", "cut_clip", "goal", "Goal"),
              new AuditNote("admin.token", "add_operator", "anna", "editor"));
      assertThat(entries.get(0).timeMs()).isBetween(removedAtMs - 50, removedAtMs);
      assertThat(
              new AccessBackup(cluster.nodes.get(id).disk, Set.of())
                  .collectRestrictions()
                  .accounts())
          .singleElement()
          .matches(Account::removed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNeverAcceptAnAccountThatWasRemovedAfterTheRestoredBackup(int slowId) {
    cluster.advanceMs(5000);
    addAnna();
    SimulatedDisk backup = cluster.copyDisk(cluster.getLeaderId());
    int backupId = cluster.getLeaderId();
    execute(new Command.RemoveAccount("anna"), Actor.ADMIN_TOKEN).requireOk();
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.crashNode(VirtualCluster.EDGE);
    backup.appendBytes("restored", new byte[] {1});
    IntStream.range(0, 3)
        .forEach(id -> cluster.replaceDisk(id, id == backupId ? backup : new SimulatedDisk()));
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.nodes.get(slowId).fsyncUs = 200_000;

    List<CommandResult> results = new ArrayList<>();
    for (int stepCount = 0; stepCount < 200; stepCount++) {
      for (VirtualCluster.Node node : cluster.nodes.subList(0, 3)) {
        Command command = new Command.RemoveAccount("nobody");
        node.scheduleCall(
            cluster.nowUs,
            () -> node.origin.submitCommand(cluster.nowUs, command, ANNA_ACTOR, results::add));
      }
      cluster.advanceMs(50);
    }

    assertThat(results).extracting(CommandResult::status).containsOnly(Status.FORBIDDEN);
  }

  private static Account createAccount(String name) {
    return new Account(Account.hashToken(name), name, Account.Role.EDITOR, 1, 0, false);
  }

  @Test
  void shouldAuditDeletionsWithTheirTargets() {
    cluster.advanceMs(5000);
    cluster.executeCommand(0, new Command.CutClip("feed", "", "live", 0, 0)).requireOk();
    for (Command command :
        List.of(
            new Command.ChangeRecording(
                new RecordingChange.Withhold("feed", 7, 1),
                Command.ChangeRecording.ANY_HOST,
                new byte[1]),
            new Command.ChangeRecording(new UploadChange.Start("upload", 1, "", 1000)))) {
      cluster.executeCommand(0, command).requireOk();
    }

    execute(
            new Command.ChangeRecording(new RecordingChange.DeleteWithheld("feed", 7)),
            Actor.ADMIN_TOKEN)
        .requireOk();
    execute(new Command.DeleteUpload("upload", Clip.OPERATOR), Actor.ADMIN_TOKEN).requireOk();

    assertThat(cluster.getOrigin(0).getMatch().getAuditLog().listEntries(Integer.MAX_VALUE, 10))
        .extracting(AuditLog.Entry::note)
        .containsExactly(
            new AuditNote("admin.token", "delete_upload", "upload", ""),
            new AuditNote("admin.token", "delete_withheld", "feed", ""));
  }

  @Test
  void shouldNotCarryAnAccountWhoseEntryALaterLeaderReplaced() throws IOException {
    cluster.advanceMs(5000);
    int leaderId = cluster.getLeaderId();
    cluster.setIsolated(leaderId, true);
    Account lost = createAccount("lost");
    Command command = new Command.AddAccount(lost.name(), lost.role(), lost.tokenHash());
    assertThat(cluster.executeCommand(leaderId, command).isOk()).isFalse();
    cluster.advanceMs(5000);
    cluster.setIsolated(leaderId, false);
    cluster.advanceMs(5000);
    addAnna();
    cluster.advanceMs(1000);
    SimulatedDisk disk = cluster.nodes.get(leaderId).disk;
    for (String name : List.of("log", AccessBackup.FILE_NAME)) {
      Files.write(directory.resolve(name), disk.readBytes(name, 0, (int) disk.getSize(name)));
    }

    assertThat(CarriedAccess.collectRestrictions(new ReadOnlyDisk(directory)).accounts())
        .extracting(Account::name)
        .containsExactly("anna");
  }

  private void addAnna() {
    execute(new Command.AddAccount("anna", ANNA.role(), ANNA.tokenHash()), Actor.ADMIN_TOKEN)
        .requireOk();
  }

  private CommandResult execute(Command command, Actor actor) {
    return cluster.awaitResult(
        0, callback -> cluster.getOrigin(0).submitCommand(cluster.nowUs, command, actor, callback));
  }

  private void startCarrier(int id, List<Account> accounts) throws IOException {
    Path source = Files.createDirectory(directory.resolve("replica-" + id));
    new CarriedAccess(false, Set.of(), Set.of(), accounts).writeFile(source);
    SimulatedDisk disk = new SimulatedDisk();
    disk.appendBytes(
        CarriedAccess.FILE_NAME, Files.readAllBytes(source.resolve(CarriedAccess.FILE_NAME)));
    cluster.replaceDisk(id, disk);
    cluster.startNode(id);
  }
}
