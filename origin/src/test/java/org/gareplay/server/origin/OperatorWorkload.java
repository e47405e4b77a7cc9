package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.state.MatchState;

/** Cuts moments, and adds and removes accounts, during a campaign of faults. */
final class OperatorWorkload {
  private final VirtualCluster cluster;

  /** Separate from the cluster's, which draws the faults. */
  private final SplittableRandom random;

  /** Each confirmed change as the audit log's action and target. */
  private final List<String> confirmedChanges = new ArrayList<>();

  private final List<String> momentNames = new ArrayList<>();
  private final List<String> keptNames = new ArrayList<>();
  private final Set<String> removedNames = new HashSet<>();
  private int commandCount;

  OperatorWorkload(VirtualCluster cluster, int seed) {
    this.cluster = cluster;
    random = new SplittableRandom(seed);
  }

  void submitCommand() {
    VirtualCluster.Node node = cluster.nodes.get(random.nextInt(3));
    String name = "name-" + commandCount++;
    int choice = random.nextInt(3);
    node.scheduleCall(
        cluster.nowUs,
        () -> {
          if (choice == 0) {
            long atMs = node.origin.getWallTimeMs(node.getLocalUs()) - 500;
            Command command = new Command.CutMoment(name, "", atMs, 2000, 1000, List.of(), 1);
            submitCommand(node, command, "cut_moment " + name, () -> momentNames.add(name));
          } else if (choice == 1 || keptNames.size() < 2) {
            Command command =
                new Command.AddAccount(name, Account.Role.VIEWER, Account.hashToken(name));
            submitCommand(node, command, "add_operator " + name, () -> keptNames.add(name));
          } else {
            String removedName = keptNames.remove(0);
            submitCommand(
                node,
                new Command.RemoveAccount(removedName),
                "remove_operator " + removedName,
                () -> removedNames.add(removedName));
          }
        });
  }

  private void submitCommand(
      VirtualCluster.Node node, Command command, String change, Runnable onSuccess) {
    node.origin.submitCommand(
        node.getLocalUs(),
        command,
        Actor.ADMIN_TOKEN,
        result -> {
          if (result.isOk()) {
            confirmedChanges.add(change);
            onSuccess.run();
          }
        });
  }

  void assertNothingIsLost() {
    assertThat(momentNames)
        .isSubsetOf(cluster.edge.clipEntries.values().stream().map(ClipEntry::name).toList());
    for (int id = 0; id < 3; id++) {
      MatchState match = cluster.getOrigin(id).getMatch();
      List<String> names =
          match.getAccess().getAccounts().listAccounts().stream().map(Account::name).toList();
      assertThat(keptNames).isSubsetOf(names);
      assertThat(names).noneMatch(removedNames::contains);
      List<String> auditedChanges =
          match.getAuditLog().listEntries(Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
              .map(entry -> entry.note().action() + " " + entry.note().target())
              .toList();
      assertThat(auditedChanges).doesNotHaveDuplicates();
      assertThat(confirmedChanges).isSubsetOf(auditedChanges);
    }
  }
}
