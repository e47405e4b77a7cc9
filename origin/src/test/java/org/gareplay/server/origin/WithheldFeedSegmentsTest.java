package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.state.WithheldFeedSegments;
import org.gareplay.server.storage.Frames;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several transcoders of one recording withhold a segment under the same token. */
class WithheldFeedSegmentsTest {
  private static final String FEED = "feed";
  private static final long TOKEN = 7;

  private final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);

  @BeforeEach
  void electLeader() {
    cluster.advanceMs(5000);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldKeepTheLongestVersionOfASegmentWhateverItsSize() {
    byte[] wholeFile = createFile(2000, 10);
    withholdFile(createFile(800, 1000));
    withholdFile(wholeFile);
    withholdFile(createFile(1200, 1000));

    assertThat(getSegments().listTokens(FEED)).containsExactly(TOKEN);
    assertThat(getSegments().readFile(FEED, TOKEN)).isEqualTo(wholeFile);
  }

  @Test
  void shouldNotWithholdADeletedSegmentAgain() {
    withholdFile(createFile(2000, 10));
    executeCommand(new Command.ChangeRecording(new RecordingChange.DeleteWithheld(FEED, TOKEN)));
    withholdFile(createFile(2000, 10));

    assertThat(getSegments().listTokens(FEED)).isEmpty();
  }

  private WithheldFeedSegments getSegments() {
    return cluster.getOrigin(0).getMatch().getWithheldSegments();
  }

  private void withholdFile(byte[] file) {
    executeCommand(
        new Command.ChangeRecording(
            new RecordingChange.Withhold(FEED, TOKEN, file.length),
            Command.ChangeRecording.ANY_HOST,
            file));
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(0, command).requireOk();
    cluster.advanceMs(200);
  }

  /** Returns a spool file of version 3 with one chunk. */
  private static byte[] createFile(int durationMs, int byteCount) {
    WireWriter frame = new WireWriter().writeInt8(3).writeString(FEED);
    StreamFormats.writeFormat(frame.writeInt64(TOKEN).writeInt64(0), StreamFormat.BASIC);
    frame.writeInt64(-1).writeInt64(-1).writeBoolean(false);
    LayerChunk layers = new LayerChunk(new byte[byteCount], new byte[0], durationMs, false);
    return Frames.encodeFrame(
        OriginMessage.writeChunk(frame, new CaptureChunk(layers)).toByteArray());
  }
}
