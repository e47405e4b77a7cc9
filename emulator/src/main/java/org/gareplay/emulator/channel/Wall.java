package org.gareplay.emulator.channel;

/** A line segment that adds {@code lossDb} to every link that crosses it. */
public record Wall(double fromXM, double fromYM, double toXM, double toYM, double lossDb) {
  /** Returns whether the link between the two points crosses this wall. */
  boolean intersectsLink(double x0, double y0, double x1, double y1) {
    double wallX = toXM - fromXM;
    double wallY = toYM - fromYM;
    boolean firstIsLeft = wallX * (y0 - fromYM) > wallY * (x0 - fromXM);
    boolean secondIsLeft = wallX * (y1 - fromYM) > wallY * (x1 - fromXM);
    if (firstIsLeft == secondIsLeft) {
      return false;
    }
    double fromSide = (x1 - x0) * (fromYM - y0) - (y1 - y0) * (fromXM - x0);
    double toSide = (x1 - x0) * (toYM - y0) - (y1 - y0) * (toXM - x0);
    return fromSide * toSide <= 0;
  }
}
