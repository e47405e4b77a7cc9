package org.gareplay.server.transport;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** Blocking sockets on loopback that carry length-prefixed messages. */
public final class TestSockets {
  private TestSockets() {}

  public static Socket openSocket(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(8000);
    return socket;
  }

  /** Writes all messages with one system call. */
  public static void writeMessages(Socket socket, byte[]... messages) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(buffer);
    for (byte[] message : messages) {
      output.writeInt(message.length);
      output.write(message);
    }
    buffer.writeTo(socket.getOutputStream());
  }

  public static byte[] readMessage(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }
}
