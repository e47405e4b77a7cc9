package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class VersionProviderTest {
  @Test
  void shouldNameTheCommitOfAGitCheckout() throws IOException {
    assumeThat(Path.of("..", ".git")).exists();
    assertThat(new VersionProvider().getVersion()[0])
        .containsPattern("\\(commit [0-9a-f]{7}(, modified)?\\)$");
  }

  @Test
  void shouldReportAnUnknownCommitForASourceArchive() {
    assertThat(VersionProvider.formatVersion("1.2.3", new Properties()))
        .isEqualTo("gareplay 1.2.3 (commit unknown)");
  }
}
