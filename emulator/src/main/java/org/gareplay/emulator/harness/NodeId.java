package org.gareplay.emulator.harness;

/** Identifies a phone, an edge or an origin replica. */
public record NodeId(Kind kind, int index) {
  /** The kinds of node that events can target. */
  public enum Kind {
    PHONE,
    EDGE,
    ORIGIN
  }

  public static NodeId ofPhone(int phone) {
    return new NodeId(Kind.PHONE, phone);
  }

  public boolean isPhone() {
    return kind == Kind.PHONE;
  }
}
