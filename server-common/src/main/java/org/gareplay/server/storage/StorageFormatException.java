package org.gareplay.server.storage;

/** Thrown when stored data cannot be used safely. The data is left untouched. */
public final class StorageFormatException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public StorageFormatException(String message) {
    super(message);
  }
}
