package org.gareplay.emulator.harness;

/** Identifies a phone, an edge, an origin replica, or a camera by the index of its stream. */
public record NodeId(Kind kind, int index) {
  /** The kinds of node that events can target. */
  public enum Kind {
    PHONE,
    EDGE,
    ORIGIN,
    CAMERA
  }

  public static NodeId ofPhone(int phone) {
    return new NodeId(Kind.PHONE, phone);
  }

  public boolean isPhone() {
    return kind == Kind.PHONE;
  }
}
