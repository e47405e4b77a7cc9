package org.gareplay.server.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.server.ingest.MediaPlaylist.Location;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * The segments of one representation (ISO/IEC 23009-1, 5.3.9). Invalid values cause an {@link
 * IllegalArgumentException}.
 */
final class DashRepresentation {
  private static final Pattern IDENTIFIER =
      Pattern.compile("\\$(RepresentationID|Number|Bandwidth|Time|)(?:%0(\\d{1,2})d)?\\$");
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})-(\\d{1,18})");
  private static final int MAX_SEGMENT_COUNT = 200_000;

  /** A period lasts as long as its longest track, so another may lack so short a last segment. */
  private static final long MAX_OPTIONAL_SEGMENT_US = 250_000;

  /** A segment's start and duration, in units of the timescale. */
  private record Interval(long start, long duration) {}

  private final Input input;
  private final long periodUs;

  /** The representation and its ancestors, whose attributes it inherits. */
  private final List<Element> levels = new ArrayList<>();

  /** The segment templates or lists of these levels. */
  private final List<Element> segmentLevels = new ArrayList<>();

  private String baseUrl;

  /** {@code periodUs} is 0 if it is unknown. */
  DashRepresentation(Input input, Manifest manifest, Element element, long periodUs)
      throws InvalidVideoException {
    this.input = input;
    this.periodUs = periodUs;
    for (Node node = element; node instanceof Element level; node = node.getParentNode()) {
      levels.add(level);
      segmentLevels.addAll(listChildren(level, "SegmentTemplate"));
      segmentLevels.addAll(listChildren(level, "SegmentList"));
    }
    baseUrl = manifest.url();
    for (int index = levels.size() - 1; index >= 0; index--) {
      List<Element> urls = listChildren(levels.get(index), "BaseURL");
      baseUrl = urls.isEmpty() ? baseUrl : resolveUrl(urls.get(0).getTextContent());
    }
  }

  static List<Element> listChildren(Element parent, String name) {
    List<Element> children = new ArrayList<>();
    for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element element && name.equals(element.getLocalName())) {
        children.add(element);
      }
    }
    return children;
  }

  boolean hasType(String type) {
    return findAttribute(levels, "mimeType").startsWith(type)
        || findAttribute(levels, "contentType").equals(type);
  }

  /** Such video has only key frames, for fast playback. */
  boolean isTrickMode() {
    return findAttribute(findChildren(levels, "EssentialProperty"), "schemeIdUri")
        .endsWith("/trickmode");
  }

  long getBandwidth() {
    return findNumber(levels, "bandwidth", 0);
  }

  MediaPlaylist listSegments() throws IOException {
    MediaPlaylist playlist = new MediaPlaylist(0, MediaPlaylist.NO_KEY, formatMapTag());
    String template = findAttribute(segmentLevels, "media");
    List<Element> urls = findChildren(segmentLevels, "SegmentURL");
    List<Interval> intervals = listIntervals();
    long firstNumber = findNumber(segmentLevels, "startNumber", 1);
    long count =
        template.isEmpty()
            ? Math.max(1, urls.size())
            : Math.min(
                intervals.size(),
                findNumber(segmentLevels, "endNumber", Long.MAX_VALUE - 1) - firstNumber + 1);
    long remainingUs = periodUs > 0 ? periodUs : Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      Interval interval = index < intervals.size() ? intervals.get(index) : new Interval(0, 0);
      Location location =
          template.isEmpty()
              ? (urls.isEmpty()
                  ? new Location(baseUrl, "")
                  : parseLocation(urls.get(index), "media", "mediaRange"))
              : new Location(expandTemplate(template, firstNumber + index, interval.start()), "");
      boolean optional =
          !template.isEmpty()
              && !hasTimeline()
              && index > 0
              && remainingUs < MAX_OPTIONAL_SEGMENT_US;
      if (!optional || isAvailable(location)) {
        long durationUs =
            Math.min(remainingUs, Math.round(interval.duration() * 1e6 / getTimescale()));
        playlist.addSegment(location, MediaPlaylist.NO_KEY, durationUs, 0);
        remainingUs -= durationUs;
      }
    }
    return playlist;
  }

  private boolean hasTimeline() {
    return !findChildren(segmentLevels, "SegmentTimeline").isEmpty();
  }

  /** Without a timeline, segments of one duration fill the period. */
  private List<Interval> listIntervals() {
    List<Interval> intervals = new ArrayList<>();
    long offset = findNumber(segmentLevels, "presentationTimeOffset", 0);
    long end = offset + Math.round(periodUs / 1e6 * getTimescale());
    List<Element> entries = findChildren(findChildren(segmentLevels, "SegmentTimeline"), "S");
    long duration = findNumber(segmentLevels, "duration", 0);
    if (entries.isEmpty() && duration > 0) {
      addIntervals(intervals, offset, duration, end);
    }
    long start = 0;
    for (int index = 0; index < entries.size(); index++) {
      List<Element> entry = entries.subList(index, index + 1);
      List<Element> next = entries.subList(index + 1, Math.min(entries.size(), index + 2));
      start = findNumber(entry, "t", start);
      duration = findNumber(entry, "d", 0);
      long repeatCount = findNumber(entry, "r", 0);
      long entryEnd =
          repeatCount < 0 ? findNumber(next, "t", end) : start + duration * (repeatCount + 1);
      start = addIntervals(intervals, start, duration, entryEnd);
    }
    return intervals;
  }

  /** Returns the end of the last interval. */
  private static long addIntervals(List<Interval> intervals, long start, long duration, long end) {
    long time = start;
    for (; time < end; time += duration) {
      if (intervals.size() == MAX_SEGMENT_COUNT) {
        throw new IllegalArgumentException(
            "a representation exceeds the limit of " + MAX_SEGMENT_COUNT + " segments");
      }
      intervals.add(new Interval(time, duration));
    }
    return time;
  }

  private long getTimescale() {
    return findNumber(segmentLevels, "timescale", 1);
  }

  private String formatMapTag() throws InvalidVideoException {
    String template = findAttribute(segmentLevels, "initialization");
    List<Element> elements = findChildren(segmentLevels, "Initialization");
    if (template.isEmpty() && elements.isEmpty()) {
      return "";
    }
    Location map =
        template.isEmpty()
            ? parseLocation(elements.get(0), "sourceURL", "range")
            : new Location(expandTemplate(template, 0, 0), "");
    return "#EXT-X-MAP:URI=\"%s\"%s"
        .formatted(map.url(), map.range().isEmpty() ? "" : ",BYTERANGE=\"" + map.range() + "\"");
  }

  private Location parseLocation(Element element, String urlName, String rangeName)
      throws InvalidVideoException {
    Matcher range = RANGE.matcher(element.getAttribute(rangeName));
    String url = resolveUrl(element.getAttribute(urlName));
    if (!range.matches()) {
      return new Location(url, "");
    }
    long first = Long.parseLong(range.group(1));
    return new Location(url, (Long.parseLong(range.group(2)) - first + 1) + "@" + first);
  }

  private String expandTemplate(String template, long number, long time)
      throws InvalidVideoException {
    return resolveUrl(
        IDENTIFIER
            .matcher(template)
            .replaceAll(
                identifier -> {
                  String value =
                      switch (identifier.group(1)) {
                        case "RepresentationID" -> levels.get(0).getAttribute("id");
                        case "Number" -> Long.toString(number);
                        case "Bandwidth" -> Long.toString(getBandwidth());
                        case "Time" -> Long.toString(time);
                        default -> "$";
                      };
                  int width =
                      identifier.group(2) == null ? 0 : Integer.parseInt(identifier.group(2));
                  return Matcher.quoteReplacement(
                      "0".repeat(Math.max(0, width - value.length())) + value);
                }));
  }

  /** The result is a line of a playlist, or a quoted string in one. */
  private String resolveUrl(String reference) throws InvalidVideoException {
    if (reference.strip().chars().anyMatch(character -> character < ' ' || character == '"')) {
      throw new IllegalArgumentException("a URL has a quotation mark or a control character");
    }
    return Manifest.resolveUrl(baseUrl, reference.strip());
  }

  private boolean isAvailable(Location location) throws IOException {
    try {
      return Manifest.fetchManifest(input, location.url()).content().length > 0;
    } catch (InvalidVideoException unavailable) {
      return false;
    }
  }

  /** Returns the children of the first element that has any. */
  private static List<Element> findChildren(List<Element> elements, String name) {
    return elements.stream()
        .map(element -> listChildren(element, name))
        .filter(children -> !children.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private static String findAttribute(List<Element> elements, String name) {
    return elements.stream()
        .map(element -> element.getAttribute(name))
        .filter(value -> !value.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static long findNumber(List<Element> elements, String name, long defaultValue) {
    String text = findAttribute(elements, name).strip();
    return text.isEmpty() ? defaultValue : Long.parseLong(text);
  }
}
