package org.gareplay.emulator.simulate;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.scenario.Range;
import org.jspecify.annotations.Nullable;

/** Records the frames that are queued within a time range, and how many phones decode each. */
final class TransmissionTrace {
  /** The row of a traced frame. */
  static final class Entry {
    final AtomicInteger receiverCount = new AtomicInteger();
    String columns = "";
  }

  private final long fromUs;
  private final long toUs;
  private final ProtocolPlugin plugin;
  private final List<Entry> entries = new ArrayList<>();

  /** Creates a trace, which stays empty if {@code rangeS} is null. */
  TransmissionTrace(@Nullable Range rangeS, ProtocolPlugin plugin) {
    this.plugin = plugin;
    fromUs = rangeS == null ? 0 : Math.round(rangeS.min() * 1e6);
    toUs = rangeS == null ? 0 : Math.round(rangeS.max() * 1e6);
  }

  @Nullable Entry createEntry(long nowUs) {
    return nowUs >= fromUs && nowUs < toUs ? new Entry() : null;
  }

  /** Counts one reception. Any thread may call it. */
  static void countReception(Frame frame) {
    Entry entry = FrameAttachment.findTraceEntry(frame);
    if (entry != null) {
      entry.receiverCount.incrementAndGet();
    }
  }

  void onTransmit(int sender, long startUs, Frame frame) {
    Entry entry = FrameAttachment.findTraceEntry(frame);
    if (entry != null) {
      entry.columns =
          String.format(
              Locale.ROOT,
              "%d,%d,%s,%d,%d,%d,%d",
              startUs,
              sender,
              plugin.getFrameType(frame.payload()),
              plugin.isHeadVideo(frame.payload()) ? 1 : 0,
              frame.rate().getMbps(),
              frame.powerDbm(),
              frame.sizeBytes());
      entries.add(entry);
    }
  }

  void writeFile(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("time_us,sender,type,head_video,rate_mbps,power_dbm,bytes,receiver_count\n");
      for (Entry entry : entries) {
        writer.write(entry.columns + "," + entry.receiverCount.get() + "\n");
      }
    }
  }
}
