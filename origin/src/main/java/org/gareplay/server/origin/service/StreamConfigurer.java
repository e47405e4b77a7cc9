package org.gareplay.server.origin.service;

import java.util.List;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.OriginMessage.Refusal;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.state.MatchState;

/** Gives a stream the format, title and rank that its publisher asks for. */
final class StreamConfigurer {
  private final MatchState state;
  private final ClientTransport clients;
  private final CommandService commands;

  StreamConfigurer(MatchState state, ClientTransport clients, CommandService commands) {
    this.state = state;
    this.clients = clients;
    this.commands = commands;
  }

  /** Returns whether the stream exists as the probe describes it; if not, starts to make it so. */
  boolean configureStream(PublisherSession session, Client client, OriginMessage.Probe probe) {
    Directory.Entry stream = state.getDirectory().findStream(session.stream);
    OriginMessage.Title title = probe.title();
    Command command;
    if (stream == null || !stream.format().equals(probe.format())) {
      boolean releasing = probe.oldest().context().source() == CaptureContext.Source.RELEASED;
      command = new Command.ConfigureStream(session.stream, probe.format(), releasing);
    } else if (!session.titleSubmitted
        && !title.text().isEmpty()
        && (title.replacing() || !state.getStreamHistory().wasTitled(stream.streamId()))) {
      command = new Command.SetStreamTitle(session.stream, title.text());
    } else if (!session.rankSubmitted
        && probe.report().mainCamera()
        && !state.getStreamHistory().wasRanked(stream.streamId())) {
      command = new Command.RankStreams(List.of(session.stream));
    } else {
      return !session.configuring;
    }
    if (!session.configuring) {
      session.configuring = true;
      session.titleSubmitted |= command instanceof Command.SetStreamTitle;
      session.rankSubmitted |= command instanceof Command.RankStreams;
      commands.submitCommand(
          command,
          result -> {
            session.configuring = false;
            if (!result.isOk()) {
              clients.sendMessage(
                  client,
                  new OriginMessage.Refusal(
                      probe.oldest().token(), Refusal.Action.RETRY, result.message()));
            }
          });
    }
    return false;
  }
}
