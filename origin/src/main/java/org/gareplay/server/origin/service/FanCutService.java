package org.gareplay.server.origin.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.state.MatchState;

/**
 * Executes fans' cuts from edges and from the HTTP API. Equal cuts that arrive while one is running
 * share the next command, so each result is still from after its request.
 */
public final class FanCutService {
  /** Leaves three quarters of the replica's pending commands to the operators. */
  private static final int MAX_RUNNING_COUNT = CommandSubmitter.MAX_PENDING_COUNT / 4;

  private final CommandService commands;
  private final MatchState state;
  private final ClientTransport clients;

  /** For each running cut, the callbacks that wait for its next execution. */
  private final Map<Command.CutForFan, List<Consumer<CommandResult>>> waitersByCut =
      new HashMap<>();

  public FanCutService(CommandService commands, MatchState state, ClientTransport clients) {
    this.state = state;
    this.commands = commands;
    this.clients = clients;
  }

  public void submitCut(Command.CutForFan cut, Consumer<CommandResult> callback) {
    List<Consumer<CommandResult>> waiters = waitersByCut.get(cut);
    if (waiters != null) {
      waiters.add(callback);
    } else if (waitersByCut.size() < MAX_RUNNING_COUNT) {
      executeCut(cut, List.of(callback));
    } else {
      callback.accept(
          new CommandResult(
              CommandResult.Status.UNAVAILABLE,
              "the replica has " + MAX_RUNNING_COUNT + " different cuts pending"));
    }
  }

  private void executeCut(Command.CutForFan cut, List<Consumer<CommandResult>> callbacks) {
    waitersByCut.put(cut, new ArrayList<>());
    commands.submitCommand(
        cut,
        result -> {
          List<Consumer<CommandResult>> waiters = Objects.requireNonNull(waitersByCut.remove(cut));
          callbacks.forEach(callback -> callback.accept(result));
          if (result.status() == CommandResult.Status.UNAVAILABLE) {
            // Another attempt would double their timeout.
            waiters.forEach(callback -> callback.accept(result));
          } else if (!waiters.isEmpty()) {
            executeCut(cut, waiters);
          }
        });
  }

  public void onBatch(Client edge, OriginMessage.CutBatch batch) {
    for (FanCut cut : batch.cuts()) {
      Consumer<CutResult> sender =
          result ->
              clients.sendMessage(edge, new OriginMessage.CutAnswer(batch.batchId(), cut, result));
      Command.CutForFan command;
      try {
        command = new Command.CutForFan(cut.stream(), cut.last());
      } catch (IllegalArgumentException e) {
        sender.accept(new CutResult(CutResult.Status.INVALID, "stream is not a valid name"));
        continue;
      }
      submitCut(command, result -> sender.accept(convertResult(result)));
    }
  }

  /** This replica has applied the entry of a saved cut, but the edge may not have it yet. */
  private CutResult convertResult(CommandResult result) {
    return new CutResult(
        switch (result.status()) {
          case OK -> CutResult.Status.SAVED;
          case INVALID -> CutResult.Status.INVALID;
          case FORBIDDEN -> CutResult.Status.STREAM_STOPPED;
          case NOT_FOUND -> CutResult.Status.NOT_FOUND;
          case CONFLICT -> CutResult.Status.WITHDRAWN;
          case DISK_FULL -> CutResult.Status.DISK_FULL;
          case LIMIT_REACHED, UNAVAILABLE -> CutResult.Status.UNCONFIRMED;
        },
        result.message(),
        result.isOk() ? state.getCatalogue().getLastSequence() : 0);
  }
}
