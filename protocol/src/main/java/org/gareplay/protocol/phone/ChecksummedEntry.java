package org.gareplay.protocol.phone;

import java.util.Arrays;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * An entry of a {@link ContentStore} that holds a phone's own state, which no manifest verifies.
 */
public record ChecksummedEntry(ContentStore store, long contentId) {
  public void writeBody(byte[] body) {
    store.putContent(
        contentId,
        new WireWriter().writeBlob(body).writeInt32(Arrays.hashCode(body)).toByteArray());
  }

  /**
   * Returns the stored body.
   *
   * @throws MalformedMessageException if the entry is missing or damaged
   */
  public byte[] readBody() {
    byte[] entry = store.getContent(contentId);
    WireReader envelope = new WireReader(entry == null ? new byte[0] : entry);
    byte[] body = envelope.readBlob();
    if (envelope.readInt32() != Arrays.hashCode(body)) {
      throw new MalformedMessageException("store entry " + contentId + " has a wrong checksum");
    }
    return body;
  }

  public void removeEntry() {
    store.removeContent(contentId);
  }
}
