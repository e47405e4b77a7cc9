package org.gareplay.server.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandRequest;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.MomentCut;
import org.gareplay.server.origin.entry.Signer;
import org.gareplay.server.origin.plan.AuditNotes;
import org.gareplay.server.transport.Json;

/**
 * Passes a sample moment through each encoding between the request and the answer, without touching
 * the match. Otherwise the first moment waits for class loading, lambda linkage and Jackson's
 * introspection; see journal/moments.md.
 */
public final class MomentWarmUp {
  private static final String STREAM = "live";
  private static final String REQUEST =
      """
      {"at":"2026-01-01T00:00:00Z","before_s":1,"after_s":1,"title":"Goal","streams":["live"]}""";

  private MomentWarmUp() {}

  public static void encodeSample() throws IOException {
    MomentRoutes.MomentRequest request =
        Json.MAPPER.readValue(REQUEST, MomentRoutes.MomentRequest.class);
    Command.CutMoment command = MomentRoutes.createCommand(request, 0);
    WireWriter out = new WireWriter();
    new CommandRequest(1, 1, 1, 1, 1, command, Actor.ADMIN_TOKEN).writeTo(out);
    Command forwarded = CommandRequest.readFrom(new WireReader(out.toByteArray())).command();

    Clip clip = createClip(command);
    Signer signer = new Signer(new byte[Ed25519.SECRET_KEY_SIZE]);
    Change change =
        new Change(1, signer.signRecord(clip.toEntry(1, 1, 0), 0), clip)
            .withAudit(AuditNotes.describeCommand(Actor.ADMIN_TOKEN, forwarded, clip));
    byte[] entry = new MatchEntry(0, 0, change, List.of(), List.of(), null).toBytes();
    if (!clip.equals(MatchEntry.parseEntry(entry, signer).change().clip())) {
      throw new IllegalStateException("the log entry of the sample moment has another clip");
    }
    Json.MAPPER.writeValue(OutputStream.nullOutputStream(), createView(clip, command));
  }

  private static Clip createClip(Command.CutMoment command) {
    Clip.Content content =
        new Clip.Content(1, StreamFormat.BASIC, List.of(new ClipEntry.Run(0, 1)), 2000);
    Moment video = new Moment(command.beforeMs(), List.of(content.toAngle(0)));
    return Clip.createMoment(
        command.name(),
        command.title(),
        0,
        new MomentCut(command.atMs(), command.requestHash(), video, List.of(STREAM), List.of()));
  }

  private static ClipRoutes.ClipView createView(Clip clip, Command.CutMoment command) {
    int durationMs = clip.listAngles().get(0).content().getPlayedMs();
    ClipRoutes.MomentView moment =
        new ClipRoutes.MomentView(
            Timestamps.formatTime(command.atMs()),
            command.beforeMs(),
            List.of(new ClipRoutes.AngleView(0, STREAM, 0, durationMs, 0, durationMs, false)),
            List.of());
    return new ClipRoutes.ClipView(
        clip.name(),
        clip.title(),
        null,
        "moment",
        "published",
        durationMs,
        0,
        clip.segmentCount(),
        null,
        "official",
        0,
        durationMs,
        false,
        false,
        false,
        null,
        null,
        moment);
  }
}
