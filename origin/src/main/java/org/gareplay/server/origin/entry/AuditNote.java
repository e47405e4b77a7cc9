package org.gareplay.server.origin.entry;

import java.nio.charset.StandardCharsets;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Names the operator who caused the change of its log entry.
 *
 * @param target the name of a clip, a stream or an account, or empty
 * @param detail such as a new title, or empty; never a secret
 */
public record AuditNote(String operator, String action, String target, String detail) {
  static AuditNote readFrom(WireReader in) {
    return new AuditNote(
        in.readString(),
        in.readString(),
        in.readString(),
        new String(in.readBlob(), StandardCharsets.UTF_8));
  }

  void writeTo(WireWriter out) {
    out.writeString(operator).writeString(action).writeString(target);
    out.writeBlob(detail.getBytes(StandardCharsets.UTF_8));
  }
}
