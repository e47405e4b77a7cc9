package org.gareplay.radiolinux;

import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * An {@code AF_PACKET} socket on one interface; see packet(7). The constants are those of x86 and
 * Arm, and times use the 64-bit structures of Linux 5.1 on every word size.
 */
@SuppressWarnings("ByteBufferBackingArray") // allocateStruct creates every buffer.
final class PacketSocket implements AutoCloseable {
  /** {@code bytes} is valid until the next reception; the time is on {@link System#nanoTime}. */
  record Packet(ByteBuffer bytes, long receivedAtNs) {}

  private static final int AF_PACKET = 17;
  private static final int SOCK_RAW = 3;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int ETH_P_ALL = 3;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUF = 8;
  private static final int SO_RCVTIMEO_NEW = 66;
  private static final NativeLong SIOCGSTAMPNS_NEW = new NativeLong(0x80108907L, true);
  private static final int MSG_DONTWAIT = 0x40;
  private static final int EPERM = 1;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int SOCKADDR_LL_BYTES = 20;
  private static final int MAX_PACKET_BYTES = 8192;
  private static final int RECEIVE_BUFFER_BYTES = 1 << 20;

  /**
   * Bounds the wait of {@link #close}, because closing a descriptor does not end a blocked call.
   */
  private static final long RECEIVE_TIMEOUT_US = 100_000;

  private final int descriptor;
  private final byte[] receiveBuffer = new byte[MAX_PACKET_BYTES];

  /** Keeps calls from using the descriptor after the process has reused its number. */
  private final ReadWriteLock descriptorLock = new ReentrantReadWriteLock(/* fair= */ true);

  private boolean closed;

  PacketSocket(int interfaceIndex) throws IOException {
    descriptor = createDescriptor();
    try {
      setOption(SO_RCVBUF, allocateStruct(4).putInt(RECEIVE_BUFFER_BYTES));
      setOption(SO_RCVTIMEO_NEW, allocateStruct(16).putLong(0).putLong(RECEIVE_TIMEOUT_US));
      ByteBuffer address = allocateStruct(SOCKADDR_LL_BYTES).putShort((short) AF_PACKET);
      address.put((byte) 0).put((byte) ETH_P_ALL).putInt(interfaceIndex); // Network byte order.
      LibC.bind(descriptor, address.array(), SOCKADDR_LL_BYTES);
    } catch (LastErrorException e) {
      close();
      throw new IOException("cannot bind a packet socket: " + e.getMessage(), e);
    }
  }

  /** Hands {@code packet} to the driver, or fails if the socket's buffer is full. */
  void sendPacket(byte[] packet) throws IOException {
    descriptorLock.readLock().lock();
    try {
      if (!closed) {
        LibC.send(descriptor, packet, new NativeLong(packet.length), MSG_DONTWAIT);
      }
    } catch (LastErrorException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      descriptorLock.readLock().unlock();
    }
  }

  /** Returns the next packet with the kernel's time stamp, or null after a timeout or closure. */
  @Nullable Packet receivePacket() throws IOException {
    descriptorLock.readLock().lock();
    try {
      if (closed) {
        return null;
      }
      int length =
          LibC.recv(descriptor, receiveBuffer, new NativeLong(receiveBuffer.length), 0).intValue();
      long[] timespec = new long[2];
      LibC.ioctl(descriptor, SIOCGSTAMPNS_NEW, timespec);
      long ageNs =
          Duration.between(Instant.ofEpochSecond(timespec[0], timespec[1]), Instant.now())
              .toNanos();
      return new Packet(
          ByteBuffer.wrap(receiveBuffer, 0, length), System.nanoTime() - Math.max(0, ageNs));
    } catch (LastErrorException e) {
      if (e.getErrorCode() == EAGAIN || e.getErrorCode() == EINTR) {
        return null;
      }
      throw new IOException(e.getMessage(), e);
    } finally {
      descriptorLock.readLock().unlock();
    }
  }

  @Override
  public void close() {
    descriptorLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        LibC.close(descriptor);
      }
    } finally {
      descriptorLock.writeLock().unlock();
    }
  }

  /** The socket receives nothing until it is bound, because its protocol is 0. */
  private static int createDescriptor() throws IOException {
    try {
      return LibC.socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0);
    } catch (LastErrorException e) {
      throw new IOException(
          e.getErrorCode() == EPERM
              ? "injecting frames needs the capability CAP_NET_RAW; prefix the command with: sudo"
                  + " setpriv --reuid=$(id -u) --regid=$(id -g) --init-groups"
                  + " --inh-caps=+net_raw --ambient-caps=+net_raw"
              : "cannot open a packet socket: " + e.getMessage(),
          e);
    }
  }

  private void setOption(int option, ByteBuffer value) {
    LibC.setsockopt(descriptor, SOL_SOCKET, option, value.array(), value.capacity());
  }

  private static ByteBuffer allocateStruct(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.nativeOrder());
  }
}
