package org.gareplay.media;

import java.util.ArrayList;
import java.util.List;

/** Locates the samples of {@code moof} and {@code mdat} pairs (ISO/IEC 14496-12, section 8.8). */
final class FragmentParser {
  static final int TFHD_DEFAULT_BASE_IS_MOOF = 0x20000;
  static final int TRUN_DATA_OFFSET = 0x1;
  static final int TRUN_DURATION = 0x100;
  static final int TRUN_SIZE = 0x200;
  static final int TRUN_FLAGS = 0x400;
  static final int TRUN_COMPOSITION_OFFSET = 0x800;

  /** Upper limit on the samples of one track in one buffer. */
  private static final int MAX_SAMPLE_COUNT = 4096;

  private static final int TFHD_BASE_DATA_OFFSET = 0x1;
  private static final int TFHD_DESCRIPTION_INDEX = 0x2;
  private static final int TFHD_DURATION = 0x8;
  private static final int TFHD_SIZE = 0x10;
  private static final int TFHD_FLAGS = 0x20;
  private static final int TRUN_FIRST_FLAGS = 0x4;
  static final long MAX_DECODE_TIME = 1L << 52;

  private final byte[] bytes;
  private final Box fragment;
  private final Box mediaData;

  private FragmentParser(byte[] bytes, Box fragment, Box mediaData) {
    this.bytes = bytes;
    this.fragment = fragment;
    this.mediaData = mediaData;
  }

  /** Returns the samples of all fragments in {@code bytes}. Other boxes are ignored. */
  static Samples parseSamples(InitSegment init, byte[] bytes) {
    Samples samples = new Samples(new ArrayList<>(), new ArrayList<>());
    List<Box> boxes = Box.parseBoxes(bytes);
    for (int index = 0; index < boxes.size(); index++) {
      Box box = boxes.get(index);
      if (!box.type.equals("moof")) {
        continue;
      }
      if (index + 1 == boxes.size() || !boxes.get(index + 1).type.equals("mdat")) {
        throw new MalformedMediaException(
            "no mdat box follows the moof box at offset " + box.start);
      }
      new FragmentParser(bytes, box, boxes.get(index + 1)).parseFragment(init, samples);
    }
    return samples;
  }

  private void parseFragment(InitSegment init, Samples samples) {
    int minOffset = mediaData.start + Box.HEADER_BYTES;
    for (Box trackFragment : fragment.getChildren("traf")) {
      Track track = parseHeader(init, trackFragment.getChild("tfhd"));
      Box timeBox = trackFragment.getChild("tfdt");
      long decodeTime =
          timeBox.readVersion() == 1 ? timeBox.readInt64() : timeBox.readInt32() & 0xffffffffL;
      if (decodeTime < 0 || decodeTime > MAX_DECODE_TIME) {
        throw new MalformedMediaException("unsupported decode time " + decodeTime);
      }
      List<Sample> output = track.id() == init.video.id() ? samples.video() : samples.audio();
      for (Box run : trackFragment.getChildren("trun")) {
        for (Sample sample : parseRun(track, run, decodeTime, minOffset)) {
          output.add(sample);
          decodeTime = sample.getEndTime();
          minOffset = sample.range().getEnd();
        }
        checkSampleCount(output.size());
      }
    }
  }

  /** Returns the fragment's track with the defaults that {@code header} overrides. */
  private static Track parseHeader(InitSegment init, Box header) {
    int flags = header.readInt32();
    int id = header.readInt32();
    if (id != init.video.id() && id != init.audio.id()) {
      throw new MalformedMediaException("unknown track id " + id);
    }
    if ((flags & (TFHD_BASE_DATA_OFFSET | TFHD_DEFAULT_BASE_IS_MOOF))
        != TFHD_DEFAULT_BASE_IS_MOOF) {
      throw new MalformedMediaException(
          "data offsets of track " + id + " are not relative to moof");
    }
    Track track = id == init.video.id() ? init.video : init.audio;
    header.skipBytes((flags & TFHD_DESCRIPTION_INDEX) != 0 ? 4 : 0);
    return new Track(
        id,
        track.timescale(),
        readOptional(header, flags & TFHD_DURATION, track.defaultDuration()),
        readOptional(header, flags & TFHD_SIZE, track.defaultSize()),
        readOptional(header, flags & TFHD_FLAGS, track.defaultFlags()));
  }

  /** Parses a run whose data starts at or after {@code minOffset}, so samples never overlap. */
  private List<Sample> parseRun(Track track, Box run, long startTime, int minOffset) {
    int flags = run.readInt32();
    int count = run.readInt32();
    checkSampleCount(count);
    int offset =
        fragment.start + readOptional(run, flags & TRUN_DATA_OFFSET, minOffset - fragment.start);
    int firstFlags = readOptional(run, flags & TRUN_FIRST_FLAGS, track.defaultFlags());
    List<Sample> samples = new ArrayList<>();
    long decodeTime = startTime;
    for (int index = 0; index < count; index++) {
      int duration = readOptional(run, flags & TRUN_DURATION, track.defaultDuration());
      int size = readOptional(run, flags & TRUN_SIZE, track.defaultSize());
      int sampleFlags =
          readOptional(run, flags & TRUN_FLAGS, index == 0 ? firstFlags : track.defaultFlags());
      int compositionOffset = readOptional(run, flags & TRUN_COMPOSITION_OFFSET, 0);
      if (duration < 0 || size <= 0 || offset < minOffset || size > mediaData.end - offset) {
        throw new MalformedMediaException(
            "invalid sample: offset " + offset + ", size " + size + ", duration " + duration);
      }
      samples.add(
          new Sample(
              bytes,
              new ByteRange(offset, size),
              decodeTime,
              duration,
              sampleFlags,
              compositionOffset));
      offset += size;
      decodeTime += duration;
    }
    return samples;
  }

  private static void checkSampleCount(int count) {
    if (count < 0 || count > MAX_SAMPLE_COUNT) {
      throw new MalformedMediaException(
          "sample count " + count + " is outside 0 to " + MAX_SAMPLE_COUNT);
    }
  }

  private static int readOptional(Box box, int presenceFlag, int defaultValue) {
    return presenceFlag != 0 ? box.readInt32() : defaultValue;
  }
}
