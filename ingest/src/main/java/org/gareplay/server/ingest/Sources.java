package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Chooses how an input is read. */
final class Sources {
  private Sources() {}

  static Source openSource(Input input) throws IOException {
    Path file = input.findRecordedFile();
    List<Long> offsets =
        file == null
            ? List.of()
            : ContainerLayout.readLayout(file, input.trusted()).getPartOffsets();
    return file != null && offsets.size() > 1
        ? new ConcatenatedSource(input, file, offsets)
        : openContainer(input);
  }

  /** Returns the source of an input that is no concatenation of files with their own headers. */
  static Source openContainer(Input input) throws IOException {
    if (input.relayed()) {
      return new ByteStreamSource(input, new Relay(input));
    }
    if (RtpConnection.supportsInput(input)) {
      return new ByteStreamSource(input, new RtpConnection(input));
    }
    Path file = input.findRecordedFile();
    return file == null
        ? openLocation(input)
        : new ByteStreamSource(input, ByteConnection.ofStream(Files.newInputStream(file)));
  }

  /** Returns the source of an input that ffmpeg has to open by itself. */
  static Source openLocation(Input input) {
    return new PlaylistSource(input);
  }
}
