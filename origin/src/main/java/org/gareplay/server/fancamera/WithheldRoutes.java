package org.gareplay.server.fancamera;

import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.util.List;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.runtime.OriginReplica;

/** Lists, sends and deletes the withheld segments of a fan's camera. */
public final class WithheldRoutes {
  /** The tokens are strings, because JSON numbers have fewer than 64 bits. */
  record TokenList(List<String> tokens) {}

  private final OriginReplica replica;

  public WithheldRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  public void addRoutes(ApiRouter router) {
    router.addOperatorRoute("GET feeds/{name}/withheld", this::sendTokens);
    router.addOperatorRoute("GET feeds/{name}/withheld/{token}", this::sendFile);
    router.addOperatorRoute("DELETE feeds/{name}/withheld/{token}", this::deleteSegment);
  }

  private void sendTokens(Context context) {
    String name = context.pathParam("name");
    List<Long> tokens =
        replica.queryMatch(
            match ->
                match.getWithheldSegments().listTokens(match.getCatalogue().getClip(name).name()));
    context.json(new TokenList(tokens.stream().map(String::valueOf).toList()));
  }

  private void sendFile(Context context) {
    String name = context.pathParam("name");
    long token = readToken(context);
    byte[] file = replica.queryMatch(match -> match.getWithheldSegments().readFile(name, token));
    context.contentType(ContentType.APPLICATION_OCTET_STREAM).result(file);
  }

  private void deleteSegment(Context context) {
    String name = context.pathParam("name");
    replica.executeCommand(
        new Command.ChangeRecording(
            new RecordingChange.DeleteWithheld(
                replica.queryMatch(match -> match.getCatalogue().getClip(name).name()),
                readToken(context))));
    sendTokens(context);
  }

  private static long readToken(Context context) {
    try {
      return Long.parseLong(context.pathParam("token"));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("token must be a signed 64-bit integer", e);
    }
  }
}
