package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.OperationHistory.Step;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.state.MatchState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends concurrent commands and reads to all replicas under delay, loss, duplication, partitions,
 * pauses and crashes. {@code -Dlinearizability.seeds} sets the number of runs.
 */
class LinearizabilityTest {
  private static final int OBJECT_COUNT = 20;
  private static final int OPERATIONS_PER_OBJECT = 20;

  /** A clip's state is one of these or its title. */
  private static final String ABSENT = "absent";

  private static final String WITHDRAWN = "withdrawn";

  private record SeatState(int serial, int issuedSerial) {}

  private final List<OperationHistory<String>> clips = new ArrayList<>();
  private final List<OperationHistory<SeatState>> seats = new ArrayList<>();
  private final List<OperationHistory<String>> moments = new ArrayList<>();
  private final List<OperationHistory<String>> accounts = new ArrayList<>();
  private VirtualCluster cluster;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("linearizability.seeds", 60));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldGiveALinearizableHistory(int seed) {
    checkHistory(new VirtualCluster(3, seed));
  }

  static IntStream listCompactionSeeds() {
    return IntStream.range(0, Integer.getInteger("linearizability.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("listCompactionSeeds")
  void shouldGiveALinearizableHistoryWhileLogsAreCompacted(int seed) {
    checkHistory(new VirtualCluster(3, 1_000_000 + seed, StreamFormat.BASIC, 2 + seed % 20));
  }

  private void checkHistory(VirtualCluster newCluster) {
    cluster = newCluster;
    cluster.advanceMs(3000);
    for (int index = 0; index < OBJECT_COUNT; index++) {
      clips.add(new OperationHistory<>(ABSENT));
      seats.add(new OperationHistory<>(new SeatState(0, 0)));
      moments.add(new OperationHistory<>(ABSENT));
      accounts.add(new OperationHistory<>(ABSENT));
      injectFault();
      for (int count = 0; count < OPERATIONS_PER_OBJECT; count++) {
        startClipOperation(index);
        startSeatOperation(index);
        startMomentOperation(index);
        startAccountOperation(index);
        cluster.advanceMs(cluster.random.nextInt(250));
      }
    }
    cluster.advanceMs(15_000);
    for (int index = 0; index < OBJECT_COUNT; index++) {
      readClip(index);
      readSeat(index);
      readMoment(index);
      readAccount(index);
    }
    cluster.advanceMs(1000);

    List<OperationHistory<?>> histories = new ArrayList<>(clips);
    histories.addAll(seats);
    assertThat(histories).filteredOn(history -> !history.isLinearizable()).isEmpty();
    assertThat(histories.stream().mapToLong(OperationHistory::countOutputs).sum())
        .isGreaterThan((long) OBJECT_COUNT * OPERATIONS_PER_OBJECT);
    for (List<OperationHistory<String>> objects : List.of(moments, accounts)) {
      assertThat(objects).filteredOn(history -> !history.isLinearizable()).isEmpty();
      assertThat(objects.stream().mapToLong(OperationHistory::countOutputs).sum())
          .isGreaterThan((long) OBJECT_COUNT * OPERATIONS_PER_OBJECT / 2);
    }
  }

  private void injectFault() {
    int id =
        cluster.random.nextBoolean()
            ? Math.max(0, cluster.getLeaderId())
            : cluster.random.nextInt(3);
    int peerId = (id + 1 + cluster.random.nextInt(2)) % 3;
    VirtualCluster.Node node = cluster.nodes.get(id);
    long endUs = cluster.nowUs + cluster.random.nextLong(300_000, 3_000_000);
    Consumer<Boolean> fault =
        switch (cluster.random.nextInt(8)) {
          case 0 -> active -> node.sendDelayUs = active ? 700_000 : 1000;
          case 1 -> active -> cluster.setIsolated(id, active);
          case 2 -> active -> cluster.cutLinks[id][peerId] = active;
          case 3 -> active -> cluster.duplicateShare = active ? 0.5 : 0;
          case 4 -> active -> cluster.lossShare = active ? 0.3 : 0;
          case 5 -> active -> node.fsyncUs = active ? 1_500_000 : 5000;
          case 6 -> active -> node.pausedUntilUs = endUs;
          default -> active -> setCrashed(id, active);
        };
    fault.accept(true);
    cluster.scheduleEvent(endUs, () -> fault.accept(false));
  }

  private void setCrashed(int id, boolean crashed) {
    if (crashed) {
      cluster.crashNode(id);
    } else if (!cluster.nodes.get(id).running) {
      cluster.startNode(id);
    }
  }

  private void startClipOperation(int index) {
    String name = "clip-" + index;
    String title = "title " + cluster.random.nextInt(2);
    int choice = cluster.random.nextInt(20);
    if (choice < 3) {
      submitCommand(
          clips.get(index),
          new Command.CutClip(name, title, "live", 0, 0),
          CommandResult::status,
          state ->
              state.equals(WITHDRAWN)
                  ? new Step<>(state, Status.CONFLICT)
                  : new Step<>(title, Status.OK));
    } else if (choice < 5) {
      submitCommand(
          clips.get(index),
          new Command.ModerateClip(name, false),
          CommandResult::status,
          state ->
              state.equals(ABSENT)
                  ? new Step<>(state, Status.NOT_FOUND)
                  : new Step<>(WITHDRAWN, Status.OK));
    } else if (choice < 13) {
      submitCommand(
          clips.get(index),
          new Command.SetClipTitle(name, title),
          CommandResult::status,
          state ->
              switch (state) {
                case ABSENT -> new Step<>(state, Status.NOT_FOUND);
                case WITHDRAWN -> new Step<>(state, Status.CONFLICT);
                default -> new Step<>(title, Status.OK);
              });
    } else {
      readClip(index);
    }
  }

  private void readClip(int index) {
    readState(
        clips.get(index),
        match -> {
          Clip clip = match.getCatalogue().findClip("clip-" + index);
          return clip == null ? ABSENT : clip.isOpen() ? clip.title() : WITHDRAWN;
        });
  }

  /** A moment's state is {@link #ABSENT}, {@link #WITHDRAWN} or the hash of its request. */
  private void startMomentOperation(int index) {
    String name = "moment-" + index;
    int choice = cluster.random.nextInt(10);
    if (choice < 4) {
      String hash = Integer.toString(choice % 2);
      submitCommand(
          moments.get(index),
          new Command.CutMoment(name, "", 1000, 500, 500, List.of(), choice % 2),
          CommandResult::status,
          state ->
              state.equals(ABSENT) || state.equals(hash)
                  ? new Step<>(hash, Status.OK)
                  : new Step<>(state, Status.CONFLICT));
    } else if (choice < 5) {
      submitCommand(
          moments.get(index),
          new Command.ModerateClip(name, false),
          CommandResult::status,
          state ->
              state.equals(ABSENT)
                  ? new Step<>(state, Status.NOT_FOUND)
                  : new Step<>(WITHDRAWN, Status.OK));
    } else {
      readMoment(index);
    }
  }

  private void readMoment(int index) {
    readState(
        moments.get(index),
        match -> {
          Clip clip = match.getCatalogue().findClip("moment-" + index);
          return clip == null
              ? ABSENT
              : clip.isOpen() ? Long.toString(clip.moment().requestHash()) : WITHDRAWN;
        });
  }

  /** An account's state is {@link #ABSENT} or the hash of its token. */
  private void startAccountOperation(int index) {
    String name = "operator-" + index;
    Sha256 hash = Account.hashToken(Long.toString(cluster.random.nextLong()));
    switch (cluster.random.nextInt(3)) {
      case 0 ->
          submitCommand(
              accounts.get(index),
              new Command.AddAccount(name, Account.Role.EDITOR, hash),
              CommandResult::status,
              state ->
                  state.equals(ABSENT)
                      ? new Step<>(hash.toString(), Status.OK)
                      : new Step<>(state, Status.CONFLICT));
      case 1 ->
          submitCommand(
              accounts.get(index),
              new Command.RemoveAccount(name),
              CommandResult::status,
              state -> new Step<>(ABSENT, state.equals(ABSENT) ? Status.NOT_FOUND : Status.OK));
      default -> readAccount(index);
    }
  }

  private void readAccount(int index) {
    readState(
        accounts.get(index),
        match ->
            match.getAccess().getAccounts().listAccounts().stream()
                .filter(account -> account.name().equals("operator-" + index))
                .map(account -> account.tokenHash().toString())
                .reduce(String::concat)
                .orElse(ABSENT));
  }

  private void startSeatOperation(int index) {
    switch (cluster.random.nextInt(3)) {
      case 0 ->
          submitCommand(
              seats.get(index),
              new Command.RevokeSeats(List.of(index)),
              result -> result.revocations().isEmpty(),
              seat ->
                  new Step<>(
                      new SeatState(seat.issuedSerial + 1, seat.issuedSerial),
                      seat.serial > seat.issuedSerial));
      case 1 ->
          submitCommand(
              seats.get(index),
              new Command.IssueTickets(List.of(Ticket.FIRST_MATCH_TICKET_ID + index)),
              CommandResult::status,
              seat -> new Step<>(new SeatState(seat.serial, seat.serial), Status.OK));
      default -> readSeat(index);
    }
  }

  private void readSeat(int index) {
    int phoneId = Ticket.FIRST_MATCH_TICKET_ID + index;
    readState(
        seats.get(index),
        match ->
            new SeatState(
                match.getAccess().getTickets().getSerial(phoneId),
                match.getAccess().getIssuedSerial(phoneId)));
  }

  private <S> void submitCommand(
      OperationHistory<S> history,
      Command command,
      Function<CommandResult, Object> output,
      Function<S, Step<S>> model) {
    startOperation(
        history,
        command.toString(),
        model,
        (node, callback) -> node.origin.submitCommand(node.getLocalUs(), command, callback),
        (node, result) -> output.apply(result));
  }

  private <S> void readState(OperationHistory<S> history, Function<MatchState, S> query) {
    startOperation(
        history,
        "read",
        state -> new Step<>(state, state),
        (node, callback) -> node.origin.awaitCurrent(node.getLocalUs(), callback),
        (node, result) -> query.apply(node.origin.getMatch()));
  }

  private <S> void startOperation(
      OperationHistory<S> history,
      String description,
      Function<S, Step<S>> model,
      BiConsumer<VirtualCluster.Node, Consumer<CommandResult>> call,
      BiFunction<VirtualCluster.Node, CommandResult, Object> output) {
    VirtualCluster.Node node = cluster.nodes.get(cluster.random.nextInt(3));
    node.scheduleCall(
        cluster.nowUs,
        () -> {
          OperationHistory<S>.Operation operation =
              history.startOperation(description + " on replica " + node.id, cluster.nowUs, model);
          call.accept(
              node,
              result -> {
                if (result.status() != Status.UNAVAILABLE) {
                  operation.setOutput(cluster.nowUs, output.apply(node, result));
                }
              });
        });
  }
}
