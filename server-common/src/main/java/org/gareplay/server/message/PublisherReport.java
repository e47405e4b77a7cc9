package org.gareplay.server.message;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a publisher's probe says about its camera and its spool.
 *
 * @param onBackup whether a backup input replaces the camera
 * @param skippedMs the video that the camera's source has skipped in this run
 * @param mainCamera whether a new stream should rank first
 * @param spoolLocation identifies the stream's spool across runs, and tells an operator where it is
 * @param withheldCount the segments that wait in the spool for an operator's decision
 * @param forgetting whether the count is 0 for every stream at that location
 * @param confirmationRequested whether the leader should confirm that its log holds that count
 */
public record PublisherReport(
    boolean onBackup,
    long skippedMs,
    boolean mainCamera,
    String spoolLocation,
    int withheldCount,
    boolean forgetting,
    boolean confirmationRequested) {
  public static final PublisherReport NONE =
      new PublisherReport(false, 0, false, "", 0, false, false);

  static PublisherReport readFrom(WireReader in) {
    return new PublisherReport(
        in.readBoolean(),
        in.readInt32("skipped duration", 0, Integer.MAX_VALUE),
        in.readBoolean(),
        in.readString(),
        in.readInt32("withheld count", 0, Integer.MAX_VALUE),
        in.readBoolean(),
        in.readBoolean());
  }

  void writeTo(WireWriter writer) {
    writer.writeBoolean(onBackup).writeInt32((int) Math.min(skippedMs, Integer.MAX_VALUE));
    writer.writeBoolean(mainCamera);
    writer.writeString(spoolLocation).writeInt32(withheldCount);
    writer.writeBoolean(forgetting).writeBoolean(confirmationRequested);
  }
}
