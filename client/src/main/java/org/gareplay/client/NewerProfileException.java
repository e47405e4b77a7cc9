package org.gareplay.client;

/** The venue's profile has a later format than this library reads, so the app needs an update. */
public final class NewerProfileException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  NewerProfileException(String version, String expectedVersion) {
    super(
        "venue profile: version is "
            + version
            + ", expected "
            + expectedVersion
            + "; update the app");
  }
}
