package org.gareplay.media;

/** Signals bytes that are not a valid layer or a supported fragmented MP4 stream. */
public final class MalformedMediaException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public MalformedMediaException(String message) {
    super(message);
  }
}
