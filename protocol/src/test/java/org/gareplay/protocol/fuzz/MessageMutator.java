package org.gareplay.protocol.fuzz;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.testing.TestFrames;
import org.gareplay.protocol.testing.TestNetwork;

/**
 * Precedes messages of one link with mutated copies. The fuzzer's input is a list of four-byte
 * instructions: messages to skip, operation, offset and operand.
 */
final class MessageMutator implements TestNetwork.Interceptor {
  private static final int INSTRUCTION_BYTES = 4;

  private final TestNetwork.Link mutatedLink;
  private final ByteBuffer instructions;
  private int skipCount;

  MessageMutator(TestNetwork.Link mutatedLink, byte[] instructions) {
    this.mutatedLink = mutatedLink;
    this.instructions = ByteBuffer.wrap(instructions);
  }

  @Override
  public List<byte[]> interceptMessage(TestNetwork.Link link, byte[] message) {
    if (link != mutatedLink || instructions.remaining() < INSTRUCTION_BYTES || skipCount-- > 0) {
      return List.of(message);
    }
    skipCount = readUint8() % 8;
    byte[] mutated =
        link == TestNetwork.Link.RADIO
            ? TestFrames.appendChecksum(
                mutateBytes(Arrays.copyOf(message, message.length - Integer.BYTES)))
            : mutateBytes(message.clone());
    return List.of(mutated, message);
  }

  private byte[] mutateBytes(byte[] bytes) {
    int operation = readUint8() % 8;
    int offset = readUint8() % Math.min(bytes.length, 128);
    int operand = readUint8();
    switch (operation) {
      case 0 -> {
        return Arrays.copyOf(bytes, operand);
      }
      case 1 ->
          instructions.get(
              bytes,
              offset,
              Math.min(operand % 16, Math.min(bytes.length - offset, instructions.remaining())));
      case 2, 3, 4 -> {
        // Writes 0, -1, the minimum or the maximum of an integer of 1, 2, 4 or 8 bytes.
        Arrays.fill(
            bytes,
            offset,
            Math.min(bytes.length, offset + (1 << (operand & 3))),
            (byte) ((operand & 4) == 0 ? 0 : -1));
        bytes[offset] ^= (byte) (operand & 0x80);
      }
      case 5 -> bytes[offset] += (byte) (operand % 9 - 4);
      default -> bytes[offset] = (byte) operand;
    }
    return bytes;
  }

  private int readUint8() {
    return Byte.toUnsignedInt(instructions.get());
  }
}
