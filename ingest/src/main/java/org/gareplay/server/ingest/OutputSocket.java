package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A further output of the decoder: a Unix domain socket in a private directory. In one output with
 * the video, missing audio would hold back the pictures.
 */
final class OutputSocket implements AutoCloseable {
  private static final int READ_BYTES = 4096;

  private final Path directory = Files.createTempDirectory("gareplay-audio");
  private final Path path = directory.resolve("socket");
  private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private volatile @Nullable SocketChannel connection;

  OutputSocket() throws IOException {
    try {
      server.bind(UnixDomainSocketAddress.of(path));
    } catch (IOException e) {
      close();
      throw new IOException("cannot create the socket " + path + ": " + e.getMessage(), e);
    }
  }

  String getUrl() {
    return "unix:" + path;
  }

  /** Returns the bytes that have arrived, or null at the end of the output. */
  @Nullable ByteBuffer readBytes() throws IOException {
    SocketChannel channel = connection;
    if (channel == null) {
      channel = server.accept();
      connection = channel;
      stopListening();
    }
    ByteBuffer bytes = ByteBuffer.allocate(READ_BYTES);
    return channel.read(bytes) < 0 ? null : bytes.flip();
  }

  private void stopListening() {
    try {
      server.close();
      Files.deleteIfExists(path);
      Files.deleteIfExists(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    stopListening();
    SocketChannel channel = connection;
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
