package org.gareplay.server.feed;

import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage.CommitReceipt;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;

/**
 * Keeps the origin's latest commit receipt on a client's disk, so that it also reveals old disks to
 * which the origin returned while the client was stopped.
 */
public final class ReceiptFile {
  private static final String FILE_NAME = "receipts";
  private static final String PREVIOUS_FILE_NAME = "receipts.previous";
  private static final int FORMAT_VERSION = 1;
  private static final int FRAME_BYTES = encodeFrame(CommitReceipt.NONE).length;
  private static final int MAX_FILE_BYTES = 100 * FRAME_BYTES;

  /** A full disk must not end the publisher, which frees space by sending its spool. */
  private static final int MIN_FREE_BYTES = 64 << 10;

  private final Disk disk;
  private CommitReceipt latest = CommitReceipt.NONE;

  public ReceiptFile(Disk disk) {
    this.disk = disk;
    for (String name : List.of(PREVIOUS_FILE_NAME, FILE_NAME)) {
      long size = Math.min(disk.getSize(name), MAX_FILE_BYTES);
      for (int offset = 0; offset + FRAME_BYTES <= size; offset += FRAME_BYTES) {
        WireReader frame =
            Frames.openFrame(disk.readBytes(name, offset, FRAME_BYTES), 0, FRAME_BYTES);
        if (frame != null && frame.readUint8() == FORMAT_VERSION) {
          latest = CommitReceipt.readFrom(frame);
        }
      }
    }
    long size = disk.getSize(FILE_NAME);
    if (size % FRAME_BYTES != 0) {
      disk.truncateFile(FILE_NAME, size - size % FRAME_BYTES);
    }
  }

  /** Creates the file if necessary, and throws if it cannot be opened for writing. */
  public void checkWritable() {
    disk.appendBytes(FILE_NAME, new byte[0]);
  }

  public CommitReceipt getLatest() {
    return latest;
  }

  /** Returns whether {@code receipt} was written, and thus needs a sync. */
  public boolean storeReceipt(CommitReceipt receipt) {
    if (!receipt.supersedes(latest) || disk.getFreeBytes() < MIN_FREE_BYTES) {
      return false;
    }
    if (disk.getSize(FILE_NAME) >= MAX_FILE_BYTES) {
      disk.renameFile(FILE_NAME, PREVIOUS_FILE_NAME);
    }
    disk.appendBytes(FILE_NAME, encodeFrame(receipt));
    latest = receipt;
    return true;
  }

  private static byte[] encodeFrame(CommitReceipt receipt) {
    return Frames.encodeFrame(
        receipt.writeTo(new WireWriter().writeInt8(FORMAT_VERSION)).toByteArray());
  }
}
