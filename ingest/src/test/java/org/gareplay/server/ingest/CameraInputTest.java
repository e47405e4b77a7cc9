package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resolving an input opens no socket. */
class CameraInputTest {
  @ParameterizedTest
  @CsvSource({
    "udp://239.1.1.1:5000, false, give --multicast",
    "udp://239.1.1.1:5000?sources=192.0.2.1, true,",
    "rtp://[ff3e::8000:1]:5000, true,",
    "udp://0.0.0.0:5000, true, with a multicast address",
    "srt://239.1.1.1:5000?mode=listener, true, with a multicast address"
  })
  void admitsOnlyAMulticastGroupWithTheOption(String url, boolean multicast, String expectedError)
      throws IOException {
    CameraInput input =
        new CameraInput(
            url,
            null,
            false,
            false,
            null,
            AudioChannels.AUTOMATIC,
            CameraInput.DEFAULT_STALL_TIMEOUT,
            multicast);

    if (expectedError == null) {
      assertThat(input.resolveInput().toArguments())
          .containsSequence("-i", url)
          .doesNotContain("-localaddr");
    } else {
      assertThatThrownBy(input::resolveInput).hasMessageContaining(expectedError);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rtmp://0.0.0.0:1935/live, true, STREAM_KEY",
    "rtmp://0.0.0.0:1935/live/, true, STREAM_KEY",
    "srt://0.0.0.0:9000, true, add ?passphrase",
    "srt://:9000?mode=listener, false, add ?passphrase",
    "srt://0.0.0.0:9000?passphrase=0123456789&enforced_encryption=0, true, enforced_encryption",
    "srt://0.0.0.0:9000?passphrase=, true, 'must have 10 to 79 bytes, got 0'",
    "srt://127.0.0.1:9000?passphrase=012345678, false, 'must have 10 to 79 bytes, got 9'",
    "tcp://0.0.0.0:9000, true, anyone",
    "tcp://[::]:9000?listen, false, anyone",
    "udp://@:9000, false, anyone",
    "udp://127.0.0.1:9000?localaddr=0.0.0.0, false, anyone",
    "rtp://0.0.0.0:9000, false, anyone"
  })
  void refusesListenerWithoutAuthentication(String url, boolean listen, String expectedMessage) {
    assertThatThrownBy(() -> resolveInput(url, listen)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "rtmp://0.0.0.0:1935/live/SECRET, true, rtmp://0.0.0.0:1935",
    "srt://0.0.0.0:9000?passphrase=SECRET@SECRET/SECRET, true, srt://0.0.0.0",
    "srt://127.0.0.1:9000, true, srt://127.0.0.1:9000",
    "tcp://[::1]:9000, true, tcp://[::1]:9000",
    "rtsp://admin:SECRET@SECRET@camera.example:554/stream, false, rtsp://camera.example:554",
    "rtsp://admin:1234/SECRET@camera.example/stream, false, rtsp://admin",
    "http://camera.example/live@1/index.m3u8, false, http://camera.example"
  })
  void namesInputWithoutSecrets(String url, boolean listen, String expectedName)
      throws IOException {
    assertThat(resolveInput(url, listen).name()).isEqualTo(expectedName);
  }

  @ParameterizedTest
  @CsvSource({
    "rtsp://admin:SECRET/SECRET@camera.example/stream, write / as %2F",
    "rtsp://admin:SECRET@SECRET#SECRET@camera.example, write / as %2F",
    "admin:SECRET@camera.example/stream, No such file"
  })
  void refusesAmbiguousPasswordWithoutRevealingIt(String url, String expectedMessage) {
    assertThatThrownBy(() -> resolveInput(url, false))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("SECRET");
  }

  @Test
  void removesSecretsThatAServerEchoes() {
    String text = "rtmp://user:pass word@camera.example/live/key-1";
    InputUrl url = Objects.requireNonNull(InputUrl.parseUrl(text));
    assertThat(url.removeSecrets(text + ": key-1 is unknown for pass word"))
        .isEqualTo("*** is unknown for ***");
  }

  private static Input resolveInput(String url, boolean listen) throws IOException {
    return new CameraInput(
            url,
            null,
            false,
            listen,
            null,
            AudioChannels.FIRST_PAIR,
            CameraInput.DEFAULT_STALL_TIMEOUT)
        .resolveInput();
  }
}
