package org.gareplay.protocol.wire;

/** Thrown when received bytes do not follow the wire format. Receivers count and drop them. */
public class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedMessageException(String message) {
    super(message, null, false, false);
  }
}
