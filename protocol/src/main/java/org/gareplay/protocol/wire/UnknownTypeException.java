package org.gareplay.protocol.wire;

/** Thrown for a type code that a newer version may define. Receivers ignore the message. */
public final class UnknownTypeException extends MalformedMessageException {
  private static final long serialVersionUID = 1L;

  public UnknownTypeException(String kind, int typeCode) {
    super("unknown " + kind + " type " + typeCode);
  }
}
