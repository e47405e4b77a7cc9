package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gareplay.server.ingest.PlaylistPart.Rendition;

/**
 * Divides an HLS recording at its discontinuities and at each new initialisation section. ffmpeg's
 * demuxer ignores both.
 */
final class HlsSplitter {
  private static final Pattern URI_ATTRIBUTE = Pattern.compile("(?<=[:,]URI=\")[^\"]*");
  private static final Pattern NUMERIC_TAG =
      Pattern.compile(
          "#(EXTINF|EXT-X-BYTERANGE|EXT-X-MEDIA-SEQUENCE): *(\\d{1,18})(?:\\.(\\d*))?(?:@(\\d{1,18}))?");

  private HlsSplitter() {}

  /** Returns no part if the renditions are divided differently, so that they must stay whole. */
  static List<PlaylistPart> splitRecording(Input input, Manifest playlist) throws IOException {
    List<List<Rendition>> renditions = new ArrayList<>();
    String variantTag = "";
    for (String line : listLines(playlist)) {
      Matcher uri = URI_ATTRIBUTE.matcher(line);
      if (line.startsWith(PlaylistPart.VARIANT_TAG)) {
        variantTag = line + "\n";
      } else if (isAudioRendition(line) && uri.find()) {
        Manifest media =
            Manifest.fetchManifest(input, Manifest.resolveUrl(playlist.url(), uri.group()));
        renditions.add(
            splitRendition(line.substring(0, uri.start()), line.substring(uri.end()), media));
      } else if (!variantTag.isEmpty() && !line.startsWith("#")) {
        String url = Manifest.resolveUrl(playlist.url(), line);
        try {
          renditions.add(splitRendition(variantTag, "", Manifest.fetchManifest(input, url)));
        } catch (InvalidVideoException unavailable) {
          // ffmpeg also goes on with the other variants.
        }
      }
    }
    if (variantTag.isEmpty()) {
      renditions.add(splitRendition("", "", playlist));
    }
    if (renditions.stream().map(List::size).distinct().count() == 1) {
      return IntStream.range(0, renditions.get(0).size())
          .mapToObj(
              index -> new PlaylistPart(renditions.stream().map(runs -> runs.get(index)).toList()))
          .toList();
    }
    if (renditions.stream().anyMatch(HlsSplitter::changesMap)) {
      throw new IOException(
          input.name() + " changes its EXT-X-MAP, but not equally often in all its renditions");
    }
    return List.of();
  }

  /**
   * Returns whether {@code playlist}, or its first available variant, declares that it is complete
   * (RFC 8216, sections 4.3.3.4 and 4.3.3.5).
   */
  static boolean isRecording(Input input, Manifest playlist) throws IOException {
    List<String> lines = listLines(playlist);
    if (lines.stream().noneMatch(line -> line.startsWith(PlaylistPart.VARIANT_TAG))) {
      return isComplete(playlist);
    }
    for (String uri : lines.stream().filter(line -> !line.startsWith("#")).toList()) {
      try {
        return isComplete(Manifest.fetchManifest(input, Manifest.resolveUrl(playlist.url(), uri)));
      } catch (InvalidVideoException unavailable) {
        // The next variant tells the same.
      }
    }
    return false;
  }

  private static boolean isComplete(Manifest media) {
    return listLines(media).stream()
        .anyMatch(line -> line.equals("#EXT-X-ENDLIST") || line.equals("#EXT-X-PLAYLIST-TYPE:VOD"));
  }

  private static boolean changesMap(List<Rendition> runs) {
    return runs.stream().map(run -> run.playlist().getMapTag()).distinct().count() > 1;
  }

  static List<MediaPlaylist.Segment> listSegments(Manifest media) throws InvalidVideoException {
    return splitRendition("", "", media).stream()
        .flatMap(run -> run.playlist().listSegments().stream())
        .toList();
  }

  /** Returns an empty list for a media playlist. */
  static List<String> listVariantUrls(Manifest playlist) throws InvalidVideoException {
    List<String> urls = new ArrayList<>();
    boolean master = false;
    for (String line : listLines(playlist)) {
      master |= line.startsWith(PlaylistPart.VARIANT_TAG);
      if (master && !line.startsWith("#")) {
        urls.add(Manifest.resolveUrl(playlist.url(), line));
      }
    }
    return urls;
  }

  /** Returns whether {@code master} has audio in a playlist of its own. */
  static boolean hasAudioRendition(Manifest master) {
    return listLines(master).stream()
        .anyMatch(line -> isAudioRendition(line) && URI_ATTRIBUTE.matcher(line).find());
  }

  static boolean hasEndTag(Manifest media) {
    return listLines(media).contains("#EXT-X-ENDLIST");
  }

  private static boolean isAudioRendition(String line) {
    return line.matches("#EXT-X-MEDIA:.*TYPE=AUDIO.*");
  }

  /** Makes each run independent of its position in the playlist, and of the playlist's URL. */
  private static List<Rendition> splitRendition(String prefix, String suffix, Manifest playlist)
      throws InvalidVideoException {
    List<Rendition> runs = new ArrayList<>();
    MediaPlaylist run = null;
    long sequenceNumber = 0;
    long rangeEnd = 0;
    long durationUs = 0;
    long roundingUs = 0;
    String key = MediaPlaylist.NO_KEY;
    String mapKey = key;
    String map = "";
    String range = "";
    for (String line : listLines(playlist)) {
      Matcher tag = NUMERIC_TAG.matcher(line);
      switch (tag.lookingAt() ? "#" + tag.group(1) + ":" : line.split(":", 2)[0]) {
        case "#EXT-X-MEDIA-SEQUENCE:" -> sequenceNumber = Long.parseLong(tag.group(2));
        case "#EXTINF:" -> {
          String fraction = tag.group(3) == null ? "" : tag.group(3);
          durationUs = Math.round(Double.parseDouble(tag.group(2) + "." + fraction) * 1e6);
          roundingUs = Math.round(0.5e6 / Math.pow(10, fraction.length()));
        }
        case "#EXT-X-BYTERANGE:" -> {
          long offset = tag.group(4) == null ? rangeEnd : Long.parseLong(tag.group(4));
          rangeEnd = offset + Long.parseLong(tag.group(2));
          range = tag.group(2) + "@" + offset;
        }
        case "#EXT-X-DISCONTINUITY" -> run = null;
        case "#EXT-X-KEY" -> key = resolveAttribute(playlist, line);
        case "#EXT-X-MAP" -> {
          map = resolveAttribute(playlist, line);
          mapKey = key;
        }
        default -> {
          if (!line.startsWith("#")) {
            if (run == null || !run.getMapTag().equals(map)) {
              run = new MediaPlaylist(sequenceNumber, mapKey, map);
              runs.add(new Rendition(prefix, suffix, run));
            }
            String url = Manifest.resolveUrl(playlist.url(), line);
            run.addSegment(new MediaPlaylist.Location(url, range), key, durationUs, roundingUs);
            sequenceNumber++;
            range = "";
          }
        }
      }
    }
    return runs;
  }

  /** Returns the lines that are not blank. */
  private static List<String> listLines(Manifest playlist) {
    return new String(playlist.content(), StandardCharsets.UTF_8)
        .lines()
        .map(String::strip)
        .filter(line -> !line.isEmpty())
        .toList();
  }

  private static String resolveAttribute(Manifest playlist, String tag)
      throws InvalidVideoException {
    Matcher uri = URI_ATTRIBUTE.matcher(tag);
    return uri.find()
        ? uri.replaceFirst(
            Matcher.quoteReplacement(Manifest.resolveUrl(playlist.url(), uri.group())))
        : tag;
  }
}
