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
 */
record MonitorInterface(int index, int widthMhz, int powerDbm) {
  private static final Path INTERFACES = Path.of("/sys/class/net");
  private static final int ARPHRD_IEEE80211_RADIOTAP = 803;
  private static final int IFF_UP = 1;
  private static final Pattern WIDTH = Pattern.compile("width: (20|40) MHz");
  private static final Pattern POWER = Pattern.compile("txpower (-?\\d+)\\.\\d+ dBm");

  /**
   * Reads the interface {@code name}. {@code channel} supplies the values of suggested commands.
   */
  static MonitorInterface readInterface(String name, RadioProfile channel) throws IOException {
    Path directory = INTERFACES.resolve(name);
    requireState(
        Files.exists(directory.resolve("phy80211")), name + " is not a Wi-Fi interface", "iw dev");
    String ipCommand = "sudo ip link set " + name;
    String iwCommand = "sudo iw dev " + name;
    requireState(
        readAttribute(directory, "type") == ARPHRD_IEEE80211_RADIOTAP,
        name + " is not in monitor mode",
        ipCommand + " down && " + iwCommand + " set type monitor && " + ipCommand + " up");
    requireState(
        (readAttribute(directory, "flags") & IFF_UP) != 0, name + " is down", ipCommand + " up");

    String description = describeInterface(name);
    Matcher width = WIDTH.matcher(description);
    requireState(
        width.find(),
        name + " has no channel of 20 or 40 MHz",
        iwCommand + " set channel 36 " + (channel.widthMhz() == 20 ? "HT20" : "HT40+"));
    int widthMhz = Integer.parseInt(width.group(1));
    Matcher power = POWER.matcher(description);
    requireState(
        power.find(),
        name + " reports no transmit power",
        "sudo iw phy "
            + Files.readString(directory.resolve("phy80211/name")).strip()
            + " set txpower fixed "
            + 100 * channel.maxPowerDbm());
    return new MonitorInterface(
        readAttribute(directory, "ifindex"), widthMhz, Integer.parseInt(power.group(1)));
  }

  /** sysfs has neither the channel nor the power. iw is in sbin, which a user's PATH can lack. */
  private static String describeInterface(String name) throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin iw dev \"$0\" info", name)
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
      throw new IOException(problem + "; run: " + command);
    }
  }
}
