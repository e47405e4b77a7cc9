package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class SandboxPolicyTest {
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"", "0", "false"})
  void refusesFanVideoWithoutASandbox(String override) {
    assertThatThrownBy(() -> SandboxPolicy.checkFanVideo(false, override))
        .isInstanceOf(FfmpegMissingException.class)
        .hasMessageContainingAll("Landlock", "GAREPLAY_ALLOW_UNCONFINED_FFMPEG=1");
  }

  @ParameterizedTest
  @CsvSource({"true,", "false,1"})
  void admitsFanVideoWithASandboxOrTheOverride(boolean confined, String override) {
    assertThatCode(() -> SandboxPolicy.checkFanVideo(confined, override))
        .doesNotThrowAnyException();
  }
}
