package org.gareplay.radiolinux;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;

/** The system calls of a packet socket. Java has no such address family. */
final class LibC {
  static {
    Native.register(LibC.class, Platform.C_LIBRARY_NAME);
  }

  private LibC() {}

  static native int socket(int domain, int type, int protocol) throws LastErrorException;

  static native int bind(int descriptor, byte[] address, int length) throws LastErrorException;

  static native int setsockopt(int descriptor, int level, int option, byte[] value, int length)
      throws LastErrorException;

  static native int ioctl(int descriptor, NativeLong request, long[] result)
      throws LastErrorException;

  static native NativeLong send(int descriptor, byte[] buffer, NativeLong length, int flags)
      throws LastErrorException;

  static native NativeLong recv(int descriptor, byte[] buffer, NativeLong length, int flags)
      throws LastErrorException;

  static native int close(int descriptor);
}
