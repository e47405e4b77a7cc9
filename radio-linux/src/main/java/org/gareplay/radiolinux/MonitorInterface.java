package org.gareplay.radiolinux;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.protocol.radio.RadioProfile;

/**
 * A Wi-Fi interface that is ready for injection. Each error names the command that corrects it.
 *
 * @param index the kernel's interface index
 * @param profile what a radio on this interface supports
 */
record MonitorInterface(int index, RadioProfile profile) {
  /** Returns the output of {@code iw TYPE NAME info}. */
  interface InfoReader {
    String readInfo(String type, String name) throws IOException;
  }

  private static final int ARPHRD_IEEE80211_RADIOTAP = 803;
  private static final int IFF_UP = 1;

  /** The default MTU, which fits one frame with its headers. */
  private static final int MTU_BYTES_PER_FRAME = 1500;

  /** Needs no radar detection, and is allowed outdoors in the US and most of Europe. */
  private static final int SUGGESTED_CHANNEL = 149;

  private static final Pattern CHANNEL =
      Pattern.compile("width: (20|40|80) MHz[^,\\n]*, center1: (\\d+)");
  private static final Pattern POWER = Pattern.compile("txpower (-?\\d+)\\.\\d+ dBm");

  /** Reads the interface {@code name}, for a venue whose radio is {@code channel}. */
  static MonitorInterface readInterface(String name, RadioProfile channel) throws IOException {
    return readInterface(Path.of("/sys/class/net"), name, channel, MonitorInterface::runIw);
  }

  static MonitorInterface readInterface(
      Path interfaceDirectory, String name, RadioProfile channel, InfoReader infoReader)
      throws IOException {
    Path directory = interfaceDirectory.resolve(name);
    requireState(
        Files.exists(directory.resolve("phy80211")), name + " is not a Wi-Fi interface", "iw dev");
    String phy = Files.readString(directory.resolve("phy80211/name")).strip();
    String ipCommand = "sudo ip link set " + name;
    String iwCommand = "sudo iw dev " + name;
    requireState(
        readAttribute(directory, "type") == ARPHRD_IEEE80211_RADIOTAP,
        name + " is not in monitor mode",
        ipCommand + " down && " + iwCommand + " set type monitor && " + ipCommand + " up");
    requireState(
        (readAttribute(directory, "flags") & IFF_UP) != 0, name + " is down", ipCommand + " up");

    String description = infoReader.readInfo("dev", name);
    String channelCommand = formatChannelCommand(name, channel.widthMhz());
    Matcher tuning = CHANNEL.matcher(description);
    requireState(tuning.find(), name + " has no channel of 20, 40 or 80 MHz", channelCommand);
    int widthMhz = Integer.parseInt(tuning.group(1));
    requireUnrestricted(
        infoReader.readInfo("phy", phy),
        Integer.parseInt(tuning.group(2)),
        widthMhz,
        channelCommand);
    Matcher power = POWER.matcher(description);
    requireState(
        power.find(),
        name + " reports no transmit power",
        "sudo iw phy " + phy + " set txpower fixed " + 100 * channel.maxPowerDbm());
    RadioProfile profile =
        new RadioProfile(
            widthMhz,
            channel.maxRate(),
            Integer.parseInt(power.group(1)),
            /* powerControl= */ false,
            /* rssi= */ true,
            channel.rateControl(),
            channel.aggregates());

    // Linux limits the MTU to 2,304 bytes, unless the interface was created in monitor mode.
    int mtuBytes = MTU_BYTES_PER_FRAME * profile.getAggregation();
    requireState(
        profile.getAggregation() == 1 || readAttribute(directory, "mtu") >= mtuBytes,
        "%s needs an MTU of %d bytes at %d MHz, unless the venue file's radio.aggregation is false"
            .formatted(name, mtuBytes, widthMhz),
        "%s del && sudo iw phy %s interface add %s type monitor && %s mtu %d up && %s"
            .formatted(
                iwCommand, phy, name, ipCommand, mtuBytes, formatChannelCommand(name, widthMhz)));
    return new MonitorInterface(readAttribute(directory, "ifindex"), profile);
  }

  /** mac80211 discards frames that are injected on a restricted channel, and reports success. */
  private static void requireUnrestricted(
      String phyDescription, int centreMhz, int widthMhz, String command) throws IOException {
    for (int offsetMhz = 10 - widthMhz / 2; offsetMhz < widthMhz / 2; offsetMhz += 20) {
      int frequencyMhz = centreMhz + offsetMhz;
      Matcher restriction =
          Pattern.compile(
                  "\\* " + frequencyMhz + "(?:\\.0)? MHz .*(radar detection|no IR|disabled)")
              .matcher(phyDescription);
      if (restriction.find()) {
        throw createError(
            "Linux discards injected frames at %d MHz (%s) in the country that iw reg get shows"
                .formatted(frequencyMhz, restriction.group(1)),
            command);
      }
    }
  }

  private static String formatChannelCommand(String name, int widthMhz) {
    String type = widthMhz == 20 ? "HT20" : widthMhz == 40 ? "HT40+" : "80MHz";
    return "sudo iw dev " + name + " set channel " + SUGGESTED_CHANNEL + " " + type;
  }

  /** sysfs has neither the channel nor the power. iw is in sbin, which a user's PATH can lack. */
  private static String runIw(String type, String name) throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin iw $0 \"$1\" info", type, name)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    requireState(
        process.onExit().join().exitValue() == 0,
        "iw cannot read " + name + ": " + output.strip(),
        "sudo apt-get install iw");
    return output;
  }

  private static int readAttribute(Path directory, String attribute) throws IOException {
    return Integer.decode(Files.readString(directory.resolve(attribute)).strip());
  }

  private static void requireState(boolean condition, String problem, String command)
      throws IOException {
    if (!condition) {
      throw createError(problem, command);
    }
  }

  private static IOException createError(String problem, String command) {
    return new IOException(problem + "; run: " + command);
  }
}
