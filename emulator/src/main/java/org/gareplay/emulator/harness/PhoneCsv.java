package org.gareplay.emulator.harness;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.RadioUsage;
import org.gareplay.protocol.phone.Outcome;

/** Writes one row of diagnostics per phone. Outcome counts include the warm-up. */
final class PhoneCsv {
  private static final String FIXED_COLUMNS =
      "phone,cluster,x_m,y_m,loss,head,full,reduced,key_only,skipped,clock_offset_us,battery_drain,"
          + "transmit_us,heard_us,control_us,tower_bytes";

  private PhoneCsv() {}

  static void writeFile(Path file, RunContext context, Fans fans, long epochUs) throws IOException {
    List<Map<String, Long>> counters =
        context.phones.stream().map(phone -> context.driver.getCounters(phone.id)).toList();
    Set<String> counterNames = new TreeSet<>();
    counters.forEach(phoneCounters -> counterNames.addAll(phoneCounters.keySet()));
    try (Writer writer = Files.newBufferedWriter(file)) {
      writeRow(writer, Stream.concat(Stream.of(FIXED_COLUMNS), counterNames.stream()));
      for (PhoneState phone : context.phones) {
        Fan fan = fans.getFan(phone.index);
        RadioUsage usage = context.channel.getUsage(phone.index);
        PhoneSample sample = context.driver.getPhoneSample(phone.index);
        Stream<Object> fixedValues =
            Stream.of(
                phone.index,
                phone.seat.cluster(),
                (float) phone.position.xM(),
                (float) phone.position.yM(),
                (float) phone.profile.loss(),
                sample != null && sample.head() ? 1 : 0,
                fan.getOutcomeCount(Outcome.FULL),
                fan.getOutcomeCount(Outcome.REDUCED),
                fan.getOutcomeCount(Outcome.KEY_ONLY),
                fan.getOutcomeCount(Outcome.SKIPPED),
                sample == null ? "" : sample.clockOffsetUs() - epochUs,
                (float) phone.batteryDrain,
                usage.transmitUs(),
                usage.heardUs(),
                usage.controlUs(),
                context.tower.getDownlinkBytes(phone.index));
        writeRow(
            writer,
            Stream.concat(
                fixedValues,
                counterNames.stream()
                    .map(name -> counters.get(phone.index).getOrDefault(name, 0L))));
      }
    }
  }

  private static void writeRow(Writer writer, Stream<?> values) throws IOException {
    writer.write(values.map(String::valueOf).collect(Collectors.joining(",", "", "\n")));
  }
}
