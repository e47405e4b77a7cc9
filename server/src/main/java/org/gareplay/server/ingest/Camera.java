package org.gareplay.server.ingest;

import java.io.Closeable;
import java.io.IOException;
import org.gareplay.media.LayerChunk;
import org.jspecify.annotations.Nullable;

/** A live source of layer chunks. One thread reads; any thread may close it. */
public interface Camera extends Closeable {
  /**
   * Blocks until the next chunk has been captured. The last chunk always closes its segment, and is
   * empty if the source ended within a segment.
   *
   * @return null after the end of the source or {@link #close}
   * @throws InvalidVideoException if the source cannot be opened or fails
   */
  @Nullable LayerChunk readChunk() throws IOException;

  @Override
  void close();
}
