package org.gareplay.server.origin.entry;

import java.nio.charset.StandardCharsets;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One transmission of a command to the leader.
 *
 * @param id identifies the command in the log
 * @param term only the leader of this term may execute this copy
 * @param sessionId identifies the submitting replica until it restarts
 * @param sequence the number of the command in its session
 * @param oldestSequence all commands of the session below this number have completed
 * @param actor null unless an operator has submitted the command
 */
public record CommandRequest(
    long id,
    int term,
    long sessionId,
    long sequence,
    long oldestSequence,
    Command command,
    @Nullable Actor actor) {

  /**
   * The answer to a command that wrote no log entry.
   *
   * @param logIndex the state on which the leader of {@code term} decided
   */
  public record Reply(long requestId, int term, int logIndex, CommandResult result) {
    public static Reply readFrom(WireReader in) {
      return new Reply(
          in.readInt64(),
          in.readInt32(),
          in.readInt32(),
          new CommandResult(
              CommandResult.Status.valueOf(in.readString()),
              new String(in.readBlob(), StandardCharsets.UTF_8)));
    }

    public void writeTo(WireWriter out) {
      out.writeInt64(requestId).writeInt32(term).writeInt32(logIndex);
      out.writeString(result.status().name())
          .writeBlob(result.message().getBytes(StandardCharsets.UTF_8));
    }
  }

  public static CommandRequest readFrom(WireReader in) {
    return new CommandRequest(
        in.readInt64(),
        in.readInt32(),
        in.readInt64(),
        in.readInt64(),
        in.readInt64(),
        Command.readFrom(in),
        in.readBoolean() ? Actor.readFrom(in) : null);
  }

  public void writeTo(WireWriter out) {
    out.writeInt64(id).writeInt32(term).writeInt64(sessionId);
    command.writeTo(out.writeInt64(sequence).writeInt64(oldestSequence));
    out.writeBoolean(actor != null);
    if (actor != null) {
      actor.writeTo(out);
    }
  }
}
