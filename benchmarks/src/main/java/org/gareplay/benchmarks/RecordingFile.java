package org.gareplay.benchmarks;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.radio.EncodedFrame;
import org.jspecify.annotations.Nullable;

/**
 * Passes a {@link PhoneRecorder.Recording} to another process of the same build. The file is
 * memory-mapped, so a frame occupies the heap only once it is read, as with a socket.
 */
final class RecordingFile {
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  private static final List<Method> METHODS =
      Stream.of(PhoneNode.class, PhoneHost.class)
          .flatMap(type -> Stream.of(type.getMethods()))
          .sorted(Comparator.comparing(Method::toString))
          .toList();

  private final ByteBuffer input;

  /** Each JSON value is parsed only once, so that parsing is not part of the measured time. */
  private final List<Object> objects = new ArrayList<>();

  RecordingFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      input = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
    }
  }

  static void writeFile(Path file, PhoneRecorder.Recording recording) throws IOException {
    Map<Object, Integer> objectIndices = new HashMap<>();
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      writeValue(output, recording.config(), objectIndices);
      for (PhoneRecorder.Call call : recording.calls()) {
        output.writeByte(METHODS.indexOf(call.method()));
        for (Object value : call.values()) {
          writeValue(output, value, objectIndices);
        }
      }
    }
  }

  /** Returns to the start of the file, and reads the phone's configuration. */
  PhoneConfig readConfig() throws IOException {
    input.rewind();
    return (PhoneConfig) readValue(PhoneConfig.class);
  }

  boolean hasMoreCalls() {
    return input.hasRemaining();
  }

  /** Makes the next recorded call on {@code phone}. */
  void replayCall(PhoneNode phone) throws IOException, ReflectiveOperationException {
    Method method = METHODS.get(input.get());
    if (method.getDeclaringClass() != PhoneNode.class) {
      throw new IllegalStateException("the replayed phone did not call " + method.getName());
    }
    Class<?>[] types = method.getParameterTypes();
    Object[] arguments = new Object[types.length];
    for (int index = 0; index < types.length; index++) {
      arguments[index] = readValue(types[index]);
    }
    method.invoke(phone, arguments);
  }

  /** Returns what the recorded phone's host returned from {@code method}. */
  @Nullable Object readHostResult(Method method) throws IOException {
    Method expected = METHODS.get(input.get());
    if (!method.equals(expected)) {
      throw new IllegalStateException(
          "the replayed phone called " + method.getName() + ", expected " + expected.getName());
    }
    return method.getReturnType() == void.class ? null : readValue(method.getReturnType());
  }

  private static void writeValue(
      DataOutputStream output, Object value, Map<Object, Integer> objectIndices)
      throws IOException {
    if (value instanceof Long number) {
      output.writeLong(number);
    } else if (value instanceof Integer number) {
      output.writeInt(number);
    } else if (value instanceof Float number) {
      output.writeFloat(number);
    } else if (value instanceof EncodedFrame frame) {
      writeValue(output, frame.getBytes(), objectIndices);
    } else if (value instanceof byte[] bytes) {
      output.writeInt(bytes.length);
      output.write(bytes);
    } else {
      output.writeInt(objectIndices.computeIfAbsent(value, unused -> objectIndices.size()));
      writeValue(output, JSON.writeValueAsBytes(value), objectIndices);
    }
  }

  private Object readValue(Class<?> type) throws IOException {
    if (type == long.class) {
      return input.getLong();
    } else if (type == int.class) {
      return input.getInt();
    } else if (type == float.class) {
      return input.getFloat();
    } else if (type == EncodedFrame.class) {
      return new EncodedFrame(readBytes());
    } else if (type == byte[].class) {
      return readBytes();
    }
    int index = input.getInt();
    byte[] json = readBytes();
    if (index == objects.size()) {
      objects.add(JSON.readValue(json, type));
    }
    return objects.get(index);
  }

  private byte[] readBytes() {
    byte[] bytes = new byte[input.getInt()];
    input.get(bytes);
    return bytes;
  }
}
