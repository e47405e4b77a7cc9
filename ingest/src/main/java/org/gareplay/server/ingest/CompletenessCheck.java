package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.gareplay.server.ingest.PacketListing.Defect;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the decoded frames of a recording with the packets that it holds, and those with what it
 * declares. ffmpeg exits with 0 after it has skipped either. See journal/recording-completeness.md.
 */
final class CompletenessCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompletenessCheck.class);

  /** A cut can leave two reordered pictures without their reference. */
  private static final long MAX_VIDEO_LOSS_US = 70_000;

  /** A decoder removes its encoder's delay, and may need a frame to start. */
  private static final long MAX_AUDIO_LOSS_US = 150_000;

  private static final long MAX_DURATION_ERROR_US = 1_000_000;

  /** A track that runs for less of its time beside the decoded ones replaces them. */
  private static final double MIN_ALTERNATIVE_CONCURRENCY = 0.5;

  /** A splice of these looks like lost packets, and may restart the timestamps. */
  private static final List<String> SPLICEABLE_FORMATS = List.of("mpegts", "mpeg");

  /** Their decoders discard the picture that they hold at a change of size. */
  private static final List<String> UNFLUSHED_CODECS = List.of("mpeg1video", "mpeg2video", "mpeg4");

  /** These declare a duration, but no size. */
  private static final List<String> TIMED_FORMATS = List.of("flv", "mxf");

  private final Input input;
  private final TrackCoverage decodedVideo = new TrackCoverage();
  private final TrackCoverage decodedAudio = new TrackCoverage();
  private long firstPictureUs = DecoderLog.NO_TIMESTAMP;
  private boolean resized;

  CompletenessCheck(Input input) {
    this.input = input;
  }

  void addFrame(DecoderLog.Event event) {
    if (event instanceof DecoderLog.Picture picture) {
      firstPictureUs =
          firstPictureUs == DecoderLog.NO_TIMESTAMP ? picture.timestampUs() : firstPictureUs;
      resized |= picture.resized();
      decodedVideo.addFrame(picture.timestampUs(), TrackCoverage.MAX_STEP_US);
    } else if (event instanceof DecoderLog.Sound sound) {
      decodedAudio.addFrame(sound.timestampUs(), TrackCoverage.MAX_STEP_US);
    }
  }

  /**
   * Reads the recording again, and returns the error if it was not saved whole.
   *
   * @param parts what was read instead of the input, if anything
   * @param discardedSoundUs the longest run of decoded sound that the output lacks
   * @param damaged see {@link Decoder#isDamaged}
   * @param skippedPictureCount see {@link Decoder#getSkippedPictureCount}
   */
  @Nullable String findLoss(
      List<RecordedPart> parts, long discardedSoundUs, boolean damaged, long skippedPictureCount)
      throws IOException {
    if (discardedSoundUs > AudioAligner.MAX_PADDING_US) {
      return describeLoss(discardedSoundUs, "sound whose timestamps match no picture");
    }
    try {
      return compareParts(
          parts.isEmpty() ? List.of(new RecordedPart(input, 0)) : parts,
          damaged,
          skippedPictureCount);
    } catch (InvalidVideoException e) {
      if (!parts.isEmpty() || !input.live()) {
        return "cannot verify that the recording is complete: " + e.getMessage();
      }
      // A signed URL can expire during its download, whose end the decoder has reached.
      LOGGER.atWarn().addKeyValue("reason", e.getMessage()).log("cannot verify the recording");
      return null;
    }
  }

  private @Nullable String compareParts(
      List<RecordedPart> parts, boolean damaged, long skippedPictureCount) throws IOException {
    TrackCoverage video = new TrackCoverage();
    TrackCoverage audio = new TrackCoverage();
    long refreshUs = 0;
    boolean unflushed = false;
    boolean packetsAbsent = false;
    for (RecordedPart part : parts) {
      PacketListing listing = PacketListing.listPackets(part.input());
      List<PacketTrack> pictures = addTracks(listing, listing.listVideoTracks(), video);
      unflushed |= UNFLUSHED_CODECS.stream().anyMatch(listing::hasCodec);
      if (part.equals(parts.get(0)) && !pictures.isEmpty()) {
        refreshUs = pictures.get(0).measureRefreshUs(firstPictureUs);
      }
      List<PacketTrack> sounds =
          addTracks(listing, input.isMuted() ? List.of() : listing.listAudioTracks(), audio);
      List<PacketTrack> tracks = Stream.concat(pictures.stream(), sounds.stream()).toList();
      packetsAbsent |= isMultiplex(listing) && (damaged || hasDropout(pictures, sounds));
      long spanUs = Math.max(sumSpansUs(pictures), sumSpansUs(sounds));
      String defect =
          listing.getFormat().equals("hls") || listing.getFormat().equals("dash")
              ? findSegmentDefect(listing, tracks, spanUs, part.minDurationUs())
              : findFileDefect(listing, tracks, part.input());
      if (defect != null) {
        return input.name() + defect;
      }
      // Only a server without ranges leaves the edits unchecked before the decoding.
      String editError =
          listing.getFormat().equals("mov") && part.input().isHttp()
              ? EditListCheck.findError(part.input())
              : null;
      if (editError != null) {
        return editError;
      }
    }
    long missingPictureCount =
        video.getFrameCount() - decodedVideo.getFrameCount() - skippedPictureCount;
    // A skipped picture before a pause covers no time, although it was decoded.
    long videoLossUs =
        Math.min(video.measureLossUs(decodedVideo), missingPictureCount * TrackCoverage.MAX_STEP_US)
            - refreshUs;
    if (videoLossUs > MAX_VIDEO_LOSS_US) {
      return describeLoss(videoLossUs, "video that cannot be decoded, or is in a further track");
    }
    if (resized && unflushed && missingPictureCount > 0) {
      return input.name()
          + " changes its picture size or aspect ratio, before which ffmpeg discards a picture";
    }
    long audioLossUs = audio.measureLossUs(decodedAudio);
    if (audioLossUs > MAX_AUDIO_LOSS_US) {
      return describeLoss(audioLossUs, "sound that cannot be decoded, or is in a further track");
    }
    return packetsAbsent ? input.name() + " is damaged: it lacks packets" : null;
  }

  /** Returns whether the format has no index or sizes that account for each packet. */
  private static boolean isMultiplex(PacketListing listing) {
    return SPLICEABLE_FORMATS.contains(listing.getFormat()) || listing.getFormat().equals("hls");
  }

  /** Returns whether a few whole frames of sound are absent where the video has no splice. */
  private static boolean hasDropout(List<PacketTrack> pictures, List<PacketTrack> sounds) {
    return sounds.stream()
        .flatMap(sound -> sound.getGaps().listDropoutsUs().stream())
        .anyMatch(
            timeUs -> pictures.stream().noneMatch(video -> video.getGaps().hasGapNear(timeUs)));
  }

  private String describeLoss(long lossUs, String content) {
    return String.format(
        Locale.ROOT, "%s has at least %.1f s of %s", input.name(), lossUs / 1e6, content);
  }

  /** Adds the first track and its replacements to {@code total}, and returns them. */
  private static List<PacketTrack> addTracks(
      PacketListing listing, List<PacketTrack> tracks, TrackCoverage total) {
    boolean restartable = isMultiplex(listing);
    List<PacketTrack> added = new ArrayList<>();
    for (PacketTrack track : tracks) {
      double concurrency =
          added.stream().mapToDouble(other -> track.measureConcurrency(other, restartable)).sum();
      if (concurrency < MIN_ALTERNATIVE_CONCURRENCY) {
        total.addCoverage(track.getCoverage(), 1 - concurrency);
        added.add(track);
      }
    }
    return added;
  }

  private static long sumSpansUs(List<PacketTrack> tracks) {
    return tracks.stream().mapToLong(PacketTrack::getSpanUs).sum();
  }

  private static @Nullable String findSegmentDefect(
      PacketListing listing, List<PacketTrack> tracks, long spanUs, long minDurationUs) {
    if (listing.hasDefect(Defect.SKIPPED_SEGMENT)
        || listing.hasDefect(Defect.INCOMPLETE_PACKET)
        || listing.hasDefect(Defect.LOST_SYNC)
        || listing.hasDefect(Defect.TRUNCATION)
        || hasLostPackets(listing, tracks)
        || tracks.stream().anyMatch(track -> track.getGaps().followsCounterJump())
        || spanUs < minDurationUs) {
      return " lacks a segment, or a part of one";
    }
    return findOverlap(tracks);
  }

  private static @Nullable String findFileDefect(
      PacketListing listing, List<PacketTrack> tracks, Input part) throws IOException {
    Path file = part.findRecordedFile();
    ContainerLayout layout = null;
    if (file != null) {
      layout = ContainerLayout.readLayout(file, part.trusted());
    } else if (listing.getByteCount() > 0 && !listing.getFormat().equals("mov")) {
      // The demuxer of MP4 reports both defects, which saves that download.
      layout = ContainerLayout.downloadLayout(part, listing.getByteCount());
    }
    if ((layout != null && layout.isTruncated())
        || listing.hasDefect(Defect.TRUNCATION)
        || (TIMED_FORMATS.contains(listing.getFormat())
            && listing.getEndUs() < listing.getDeclaredUs() - MAX_DURATION_ERROR_US)) {
      return " is truncated";
    }
    boolean concatenated =
        layout == null
            ? listing.hasDefect(Defect.SECOND_HEADER)
            : layout.getPartOffsets().size() > 1;
    // A file has been split by now, and the FlvDemuxer follows a further header.
    if (concatenated && file == null && !listing.getFormat().equals("flv")) {
      return " is a concatenation of files; download it, and publish the file";
    }
    if (listing.getFormat().equals("mpegts")) {
      return TransportStreamCheck.findDefect(part);
    }
    // Damage leaves no gap at a file's end, or in AVI, whose timestamps count the frames.
    boolean shortened =
        ((listing.getFormat().equals("matroska") && listing.hasDefect(Defect.DAMAGE))
                || (layout != null && layout.isDamaged()))
            && listing.getEndUs() < listing.getDeclaredUs() - MAX_AUDIO_LOSS_US;
    if (shortened
        || (!SPLICEABLE_FORMATS.contains(listing.getFormat()) && hasLostPackets(listing, tracks))) {
      return " is damaged, and lacks some of its frames";
    }
    // An edit list may also hide repeated timestamps, but fragments have no such edits.
    return layout != null && layout.isFragmented() ? findOverlap(tracks) : null;
  }

  private static boolean hasLostPackets(PacketListing listing, List<PacketTrack> tracks) {
    return listing.hasDefect(Defect.DAMAGE) && tracks.stream().anyMatch(PacketTrack::hasGap);
  }

  private static @Nullable String findOverlap(List<PacketTrack> tracks) {
    return tracks.stream().anyMatch(track -> track.getOverlapUs() > MAX_AUDIO_LOSS_US)
        ? " has fragments whose timestamps overlap"
        : null;
  }
}
