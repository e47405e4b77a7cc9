package org.gareplay.benchmarks.crowd;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.gareplay.server.transport.ServerClock;

/**
 * One entry of a run's history. {@link Kind} defines the other fields.
 *
 * @param timeUs wall-clock time, so that the histories of several hosts can be merged
 */
record Event(long timeUs, Event.Kind kind, int subjectId, int number, long value) {
  /** A hash in {@code value} is the first 64 bits of a segment's SHA-256. */
  enum Kind {
    /** Phone {@code subjectId} sent its first status. */
    STARTED,
    /** Edge {@code number} answered the status of phone {@code subjectId}, which is new there. */
    ENROLLED,
    /** Edge {@code number} rejected the ticket of phone {@code subjectId}. */
    REJECTED,
    /** Phone {@code subjectId} left edge {@code number}. */
    MOVED,
    /** Phone {@code subjectId} became a head. */
    TERM_STARTED,
    /** Phone {@code subjectId} ceased to be a head. */
    TERM_ENDED,
    /**
     * Block {@code subjectId} got a generation's first symbols {@code value} us after signing.
     * {@code number} is 1 if they were optional ones, which wait for free airtime.
     */
    FIRST_STRIPE,
    /**
     * Replaces {@code number} first stripes of one second, with a delay of at most {@code value}
     * us. {@code subjectId} is 1 for optional ones.
     */
    STRIPE_DELAYS,
    /** Block {@code subjectId} had no first stripe in the preceding {@code value} us. */
    STRIPE_GAP,
    /** The generator of block {@code subjectId} ended, with a complete history. */
    BLOCK_ENDED,
    /** {@code number} symbols of generation {@code value} agree with its signed hash. */
    CORRECT_SYMBOLS,
    /** {@code number} symbols of generation {@code value} contradict its signed hash. */
    WRONG_SYMBOLS,
    /** {@code number} symbols of generation {@code value} were too few to decode it. */
    UNVERIFIED_SYMBOLS,
    /** A phone received a record without the origin's signature. */
    FORGED_RECORD,
    /** A phone received a manifest for segment {@code number} of stream {@code subjectId}. */
    MANIFEST,
    /** Phone {@code subjectId} asked for a cut. */
    CUT_REQUESTED,
    /** The cut of phone {@code subjectId} was answered with HTTP status {@code number}. */
    CUT_ANSWERED,
    /** Edge {@code subjectId} has the manifest and the content of rendition {@code number}. */
    RELAYABLE,
    /** Edge {@code subjectId} asked the origin for a segment. */
    FETCHED,
    /** A timer of the generator was {@code value} us late. */
    GENERATOR_LAG,
    /** Camera {@code subjectId} captured one rendition of its chunk {@code number}. */
    CAPTURED,
    /** The origin acknowledged segment {@code number} of stream {@code subjectId}. */
    ACKNOWLEDGED,
    /** After the run, the origin served segment {@code number} of stream {@code subjectId}. */
    DOWNLOADED,
    /** The cameras ended, with a complete history; {@code number} of them had failed. */
    CAMERAS_ENDED,
    /** A generator was told that the run starts now, and lasts {@code number} seconds. */
    SCHEDULED,
    /** Origin replica {@code subjectId} had used {@code value} us of CPU time. */
    ORIGIN_CPU_TIME,
    /** Edge {@code subjectId} had used {@code value} us of CPU time. */
    EDGE_CPU_TIME,
    /**
     * The generator whose first block is {@code subjectId} had used {@code value} us of CPU time.
     */
    GENERATOR_CPU_TIME,
    /** Replica {@code subjectId} was the leader. */
    LEADER,
    /**
     * For the generator whose first block is {@code subjectId}, match time was {@code value} us
     * ahead of its wall clock, or up to {@code number} us more.
     */
    CLOCK_OFFSET
  }

  private static final Kind[] KINDS = Kind.values();

  static Event createEvent(Kind kind, int subjectId, int number, long value) {
    return new Event(ServerClock.getNowUs(), kind, subjectId, number, value);
  }

  static Event readFrom(DataInput input) throws IOException {
    return new Event(
        input.readLong(),
        KINDS[input.readByte()],
        input.readInt(),
        input.readInt(),
        input.readLong());
  }

  @SuppressWarnings("EnumOrdinal") // The writer and the reader are the same build.
  void writeTo(DataOutput output) throws IOException {
    output.writeLong(timeUs);
    output.writeByte(kind.ordinal());
    output.writeInt(subjectId);
    output.writeInt(number);
    output.writeLong(value);
  }
}
