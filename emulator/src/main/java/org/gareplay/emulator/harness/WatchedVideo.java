package org.gareplay.emulator.harness;

import java.util.Map;
import java.util.Objects;

/** The live video that the cameras provide for the phones that watch them. */
record WatchedVideo(ClusterCoverage coverage, Fans fans, Map<String, SimulatedCamera> cameras) {
  boolean hasVideoToReceive(PhoneState phone) {
    SimulatedCamera camera = cameras.get(fans.getFan(phone.index).getOnlineStream());
    return camera != null && camera.isActive();
  }

  /**
   * Returns the captured rate of the streams that a cluster watches, over the last {@code
   * windowUs}.
   */
  double getBytesPerUs(int cluster, long windowUs) {
    return coverage.getMembers(cluster).stream()
        .map(phone -> cameras.get(fans.getFan(phone.index).getOnlineStream()))
        .filter(Objects::nonNull)
        .distinct()
        .mapToDouble(camera -> camera.getBytesPerUs(windowUs))
        .sum();
  }
}
