package org.gareplay.server.storage;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Counts a file system's free inodes, which the JDK does not report. */
final class Inodes {
  /** On 64-bit Linux, {@code struct statvfs} has 14 words; these are two of their indexes. */
  private static final int F_FILES = 5;

  private static final int F_FAVAIL = 7;
  private static final int WORD_COUNT = 14;

  private interface LibC extends Library {
    int statvfs(String path, long[] result);
  }

  private static final @Nullable LibC LIBC = loadLibrary();

  private Inodes() {}

  private static @Nullable LibC loadLibrary() {
    try {
      return Platform.isLinux() && Platform.is64Bit() ? Native.load("c", LibC.class) : null;
    } catch (LinkageError e) {
      // JNA extracts its library to a file, which a host without free inodes cannot create.
      LoggerFactory.getLogger(Inodes.class).warn("Cannot count free inodes: {}", e.getMessage());
      return null;
    }
  }

  /** Returns {@link Disk#UNLIMITED_INODE_COUNT} if the file system reports no limit. */
  static long countFreeInodes(Path directory) {
    long[] words = new long[WORD_COUNT];
    return LIBC != null && LIBC.statvfs(directory.toString(), words) == 0 && words[F_FILES] > 0
        ? Math.min(words[F_FAVAIL], Disk.UNLIMITED_INODE_COUNT)
        : Disk.UNLIMITED_INODE_COUNT;
  }
}
