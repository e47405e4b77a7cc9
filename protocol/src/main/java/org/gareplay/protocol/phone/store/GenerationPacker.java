package org.gareplay.protocol.phone.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;

/**
 * Replaces the idle generations of a segment with about 20 bytes each, without loss. A generation
 * is a bit mask of its nonzero fields, followed by those fields, all as variable-length integers.
 */
final class GenerationPacker {
  private static final int FIELD_COUNT = 17;
  private static final int MAX_VARINT_BYTES = 10;

  private static final int COMPLETE_FLAG = 1;
  private static final int VERIFIED_FLAG = 2;
  private static final int ASSESSED_FLAG = 4;
  private static final int STRIPED_FLAG = 8;

  private GenerationPacker() {}

  /** Returns whether the manifest implies all that {@link #packSegment} does not store. */
  static boolean isPackable(SegmentState segment) {
    Manifest manifest = segment.getManifest();
    if (manifest == null || manifest.generations().size() != segment.generations.size()) {
      return false;
    }
    for (int index = 0; index < segment.generations.size(); index++) {
      GenerationState generation = segment.generations.get(index);
      if (generation.active
          || generation.buffer != null
          || !generation.need.isInitial()
          || generation.segment != segment
          || generation.record != segment.manifestRecord
          || !generation.info.equals(manifest.generations().get(index))) {
        return false;
      }
    }
    return true;
  }

  static void packSegment(SegmentState segment) {
    ByteBuffer buffer =
        ByteBuffer.allocate(segment.generations.size() * (1 + FIELD_COUNT) * MAX_VARINT_BYTES);
    long baseUs = segment.liveUntilUs;
    for (GenerationState generation : segment.generations) {
      long[] fields = encodeFields(generation, baseUs);
      long mask = 0;
      for (int index = 0; index < FIELD_COUNT; index++) {
        mask |= fields[index] == 0 ? 0 : 1L << index;
      }
      writeVarint(buffer, mask);
      for (long field : fields) {
        if (field != 0) {
          writeVarint(buffer, field);
        }
      }
      baseUs = generation.activatedAtUs;
    }
    segment.packedGenerations = Arrays.copyOf(buffer.array(), buffer.position());
    segment.generations = Collections.emptyList();
  }

  static void unpackSegment(SegmentState segment, SignedRecord manifestRecord, byte[] packed) {
    ByteBuffer buffer = ByteBuffer.wrap(packed);
    List<GenerationInfo> infos = ((Manifest) manifestRecord.getBody()).generations();
    segment.generations = new ArrayList<>(infos.size());
    segment.packedGenerations = null;
    long baseUs = segment.liveUntilUs;
    for (GenerationInfo info : infos) {
      long mask = readVarint(buffer);
      long[] fields = new long[FIELD_COUNT];
      for (int index = 0; index < FIELD_COUNT; index++) {
        fields[index] = (mask & 1L << index) == 0 ? 0 : readVarint(buffer);
      }
      GenerationState generation = new GenerationState(info, segment, manifestRecord);
      decodeFields(fields, generation, baseUs);
      segment.generations.add(generation);
      baseUs = generation.activatedAtUs;
    }
  }

  /** The fields that are usually 0 come last, which keeps the mask short. */
  private static long[] encodeFields(GenerationState generation, long baseUs) {
    long activatedAtUs = generation.activatedAtUs;
    return new long[] {
      (generation.complete ? COMPLETE_FLAG : 0)
          | (generation.verified ? VERIFIED_FLAG : 0)
          | (generation.assessed ? ASSESSED_FLAG : 0)
          | (generation.striped ? STRIPED_FLAG : 0),
      encodeTime(activatedAtUs, baseUs),
      encodeTime(generation.firstSymbolAtUs, activatedAtUs),
      encodeTime(generation.progressAtUs, activatedAtUs),
      encodeTime(generation.heardAtUs, generation.progressAtUs),
      encodeTime(generation.proactiveAtUs, generation.heardAtUs),
      encodeTime(generation.suppliedAtUs, activatedAtUs),
      generation.headFrameCount,
      generation.proactiveFrameCount,
      generation.memberFrameCount,
      generation.completeSpan,
      generation.recodedCount,
      generation.surplusCount,
      generation.windowSymbolCount,
      generation.relay.relayId,
      Integer.toUnsignedLong(Float.floatToRawIntBits(generation.relay.relayScoreDb)),
      generation.relay.unansweredCount ^ RelaySelector.MAX_UNANSWERED_COUNT
    };
  }

  private static void decodeFields(long[] fields, GenerationState generation, long baseUs) {
    int index = 0;
    long flags = fields[index++];
    generation.complete = (flags & COMPLETE_FLAG) != 0;
    generation.verified = (flags & VERIFIED_FLAG) != 0;
    generation.assessed = (flags & ASSESSED_FLAG) != 0;
    generation.striped = (flags & STRIPED_FLAG) != 0;
    generation.activatedAtUs = decodeTime(fields[index++], baseUs);
    generation.firstSymbolAtUs = decodeTime(fields[index++], generation.activatedAtUs);
    generation.progressAtUs = decodeTime(fields[index++], generation.activatedAtUs);
    generation.heardAtUs = decodeTime(fields[index++], generation.progressAtUs);
    generation.proactiveAtUs = decodeTime(fields[index++], generation.heardAtUs);
    generation.suppliedAtUs = decodeTime(fields[index++], generation.activatedAtUs);
    generation.headFrameCount = (int) fields[index++];
    generation.proactiveFrameCount = (int) fields[index++];
    generation.memberFrameCount = (int) fields[index++];
    generation.completeSpan = (int) fields[index++];
    generation.recodedCount = (int) fields[index++];
    generation.surplusCount = (int) fields[index++];
    generation.windowSymbolCount = (int) fields[index++];
    generation.relay.relayId = (int) fields[index++];
    generation.relay.relayScoreDb = Float.intBitsToFloat((int) fields[index++]);
    generation.relay.unansweredCount = (int) fields[index] ^ RelaySelector.MAX_UNANSWERED_COUNT;
  }

  /** Returns 0 for {@link Times#NEVER_US}, and otherwise the zigzag-encoded difference plus 1. */
  private static long encodeTime(long timeUs, long baseUs) {
    long differenceUs = timeUs - baseUs;
    return timeUs == Times.NEVER_US ? 0 : ((differenceUs << 1) ^ (differenceUs >> 63)) + 1;
  }

  private static long decodeTime(long field, long baseUs) {
    return field == 0 ? Times.NEVER_US : baseUs + (((field - 1) >>> 1) ^ -((field - 1) & 1));
  }

  private static void writeVarint(ByteBuffer buffer, long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      buffer.put((byte) (rest | 0x80));
    }
    buffer.put((byte) rest);
  }

  private static long readVarint(ByteBuffer buffer) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
