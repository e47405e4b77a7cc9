package org.gareplay.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.IVersionProvider;

/** Answers {@code --version} with the release and the commit that the build recorded. */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    Properties git = new Properties();
    try (InputStream input = VersionProvider.class.getResourceAsStream("git.properties")) {
      if (input != null) {
        git.load(input);
      }
    }
    String release = VersionProvider.class.getPackage().getImplementationVersion();
    return new String[] {formatVersion(release, git)};
  }

  static String formatVersion(String release, Properties git) {
    return "gareplay %s (commit %s%s)"
        .formatted(
            release,
            git.getProperty("git.commit.id.abbrev", "unknown"),
            Boolean.parseBoolean(git.getProperty("git.dirty")) ? ", modified" : "");
  }
}
