package org.gareplay.emulator.realtime.radio;

/**
 * Authorises one process to use the radios of a range of phones.
 *
 * @param id a random value that each datagram must carry
 */
public record RadioSession(long id, int firstPhone, int phoneCount, Timing timing) {
  /**
   * The medium's latencies.
   *
   * @param hostLatencyUs from sending a frame to its arrival at the emulated MAC
   * @param confirmationDelayUs from an event on the channel to its arrival in a phone's process
   */
  public record Timing(int hostLatencyUs, int confirmationDelayUs) {}

  public boolean containsPhone(int phone) {
    return phone >= firstPhone && phone < firstPhone + phoneCount;
  }
}
