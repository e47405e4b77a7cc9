package org.gareplay.emulator.realtime.control;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.gareplay.emulator.harness.PhoneCommand;
import org.gareplay.emulator.harness.PhoneOutput;

/** Encodes a {@link Message} as JSON. All processes of a run must come from one build. */
public final class MessageCodec {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  private interface TypeTagged {}

  private static final JsonMapper MAPPER = createMapper();

  private MessageCodec() {}

  /** Builds the serialisers now, which otherwise delays the first message of each type. */
  public static void preloadTypes() {
    for (Class<?> type : Message.class.getPermittedSubclasses()) {
      MAPPER.writerFor(type);
      MAPPER.readerFor(type);
    }
  }

  public static byte[] encodeMessage(Message message) {
    try {
      return MAPPER.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Message decodeMessage(byte[] bytes) {
    try {
      return MAPPER.readValue(bytes, Message.class);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "invalid control message; all hosts must run the same build", e);
    }
  }

  private static JsonMapper createMapper() {
    JsonMapper.Builder builder =
        JsonMapper.builder()
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY);
    for (Class<?> type :
        List.of(Message.class, NodeEvent.class, PhoneCommand.class, PhoneOutput.class)) {
      builder.addMixIn(type, TypeTagged.class).registerSubtypes(type.getPermittedSubclasses());
    }
    return builder.build();
  }
}
