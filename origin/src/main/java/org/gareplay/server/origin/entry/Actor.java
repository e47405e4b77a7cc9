package org.gareplay.server.origin.entry;

import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The operator who submits a command.
 *
 * @param tokenHash identifies the {@link Account}; null for {@link #ADMIN_TOKEN}
 */
public record Actor(String name, @Nullable Sha256 tokenHash) {
  /** No account can have this name. */
  public static final Actor ADMIN_TOKEN = new Actor("admin.token", null);

  static Actor readFrom(WireReader in) {
    return new Actor(in.readString(), in.readBoolean() ? Sha256.readFrom(in) : null);
  }

  void writeTo(WireWriter out) {
    out.writeString(name).writeBoolean(tokenHash != null);
    if (tokenHash != null) {
      tokenHash.writeTo(out);
    }
  }
}
