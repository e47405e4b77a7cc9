package org.gareplay.emulator.scenario;

/** The size limits of a scenario; docs/scenarios.md states them. */
public final class Limits {
  public static final int MAX_PHONE_COUNT = 100_000;
  public static final int MAX_DURATION_S = 86_400;
  static final int MAX_FILE_BYTES = 1 << 20;
  static final int MAX_SEAT_FILE_BYTES = 32 << 20;
  static final int MAX_CLUSTER_PHONE_COUNT = 1000;
  static final int MAX_WALL_COUNT = 1000;
  static final int MAX_CLIP_COUNT = 5000;
  static final int MAX_EVENT_COUNT = 10_000;
  static final int MAX_PATH_POINT_COUNT = 1000;
  static final double MAX_DISTANCE_M = 100_000;

  private Limits() {}
}
