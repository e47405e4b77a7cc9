package org.gareplay.protocol.record;

import org.gareplay.protocol.wire.WireWriter;

/** A statement that the origin signs. Each fits in one radio frame. */
public sealed interface RecordBody
    permits GenerationAnnouncement, Manifest, Directory, ClipEntry, KeyRotation, Timeline {
  int getTypeCode();

  void writeTo(WireWriter writer);
}
