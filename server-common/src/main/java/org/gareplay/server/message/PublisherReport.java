package org.gareplay.server.message;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a publisher's probe says about its camera and its spool.
 *
 * @param onBackup whether a backup input replaces the camera
 * @param mainCamera whether a new stream should rank first
 * @param spoolLocation identifies the spool across runs, and tells an operator where it is
 * @param withheldCount the segments that wait in the spool for an operator's decision
 * @param confirmationRequested whether the leader should confirm that its log holds that count
 */
public record PublisherReport(
    boolean onBackup,
    boolean mainCamera,
    String spoolLocation,
    int withheldCount,
    boolean confirmationRequested) {
  public static final PublisherReport NONE = new PublisherReport(false, false, "", 0, false);

  static PublisherReport readFrom(WireReader in) {
    return new PublisherReport(
        in.readBoolean(),
        in.readBoolean(),
        in.readString(),
        in.readInt32("withheld count", 0, Integer.MAX_VALUE),
        in.readBoolean());
  }

  void writeTo(WireWriter writer) {
    writer.writeBoolean(onBackup).writeBoolean(mainCamera);
    writer.writeString(spoolLocation).writeInt32(withheldCount).writeBoolean(confirmationRequested);
  }
}
