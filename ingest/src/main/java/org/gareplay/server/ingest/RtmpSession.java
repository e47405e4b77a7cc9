package org.gareplay.server.ingest;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.Map;
import org.gareplay.server.ingest.RtmpChunkStream.Message;

/** One sender's commands (RTMP specification 1.0, section 7). */
final class RtmpSession {

  private static final int COMMAND = 20;

  private static final int AMF_NUMBER = 0;
  private static final int AMF_STRING = 2;
  private static final int AMF_OBJECT = 3;
  private static final int AMF_NULL = 5;
  private static final int AMF_OBJECT_END = 9;

  private static final int MAX_COMMAND_BYTES = 8192;
  private static final int MAX_SETUP_MESSAGE_COUNT = 64;
  private static final int MEDIA_STREAM_ID = 1;

  private final RtmpChunkStream chunks;

  RtmpSession(Socket socket) throws IOException {
    chunks = new RtmpChunkStream(socket.getInputStream(), socket.getOutputStream());
  }

  /** Answers the sender up to its {@code publish} command, and returns that command's name. */
  String readStreamName() throws IOException {
    chunks.acceptHandshake();
    for (int count = 0; count < MAX_SETUP_MESSAGE_COUNT; count++) {
      Message message = chunks.readMessage(MAX_COMMAND_BYTES);
      if (message.type() == FlvWriter.AUDIO || message.type() == FlvWriter.VIDEO) {
        break;
      }
      if (message.type() != COMMAND) {
        continue;
      }
      DataInputStream values = new DataInputStream(new ByteArrayInputStream(message.body()));
      String command = checkMarker(values, AMF_STRING).readUTF();
      double transactionId = checkMarker(values, AMF_NUMBER).readDouble();
      if (command.equals("publish")) {
        return checkMarker(checkMarker(values, AMF_NULL), AMF_STRING).readUTF();
      } else if (command.equals("connect")) {
        writeStatus("_result", transactionId, "status", "NetConnection.Connect.Success");
      } else if (command.equals("createStream")) {
        writeCommand("_result", transactionId, 0, (double) MEDIA_STREAM_ID);
      }
    }
    throw new ProtocolException("it sent no publish command");
  }

  void refuseStream() throws IOException {
    writeStatus("onStatus", 0, "error", "NetStream.Publish.BadName");
  }

  /** Accepts the stream, and copies its audio and video until the connection fails or ends. */
  void copyMedia(FlvWriter flv) throws IOException {
    writeStatus("onStatus", 0, "status", "NetStream.Publish.Start");
    while (true) {
      flv.writeMessage(chunks.readMessage(Integer.MAX_VALUE));
    }
  }

  private void writeStatus(String command, double transactionId, String level, String code)
      throws IOException {
    writeCommand(
        command,
        transactionId,
        command.equals("onStatus") ? MEDIA_STREAM_ID : 0,
        Map.of("level", level, "code", code, "description", code));
  }

  private void writeCommand(String command, double transactionId, int streamId, Object argument)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    DataOutputStream values = new DataOutputStream(body);
    writeValue(values, command);
    writeValue(values, transactionId);
    values.write(AMF_NULL);
    writeValue(values, argument);
    chunks.writeMessage(COMMAND, streamId, body.toByteArray());
  }

  /** Writes a number, an object or a string in AMF0. */
  private static void writeValue(DataOutputStream values, Object value) throws IOException {
    if (value instanceof Double number) {
      values.write(AMF_NUMBER);
      values.writeDouble(number);
    } else if (value instanceof Map<?, ?> properties) {
      values.write(AMF_OBJECT);
      for (Map.Entry<?, ?> property : properties.entrySet()) {
        values.writeUTF(property.getKey().toString());
        writeValue(values, property.getValue());
      }
      values.writeUTF("");
      values.write(AMF_OBJECT_END);
    } else {
      values.write(AMF_STRING);
      values.writeUTF(value.toString());
    }
  }

  private static DataInputStream checkMarker(DataInputStream values, int marker)
      throws IOException {
    if (values.read() != marker) {
      throw new ProtocolException("it sent a malformed command");
    }
    return values;
  }
}
