package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.DashRepresentation.listChildren;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.gareplay.server.ingest.PlaylistPart.Rendition;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Translates each period of a static DASH presentation (ISO/IEC 23009-1) to HLS. ffmpeg's DASH
 * demuxer reads only the longest period, and skips some segments without a message.
 */
final class DashSplitter {
  private static final String AUDIO_TAG =
      "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"";

  private DashSplitter() {}

  /** Returns null for a live presentation. */
  static @Nullable List<PlaylistPart> splitRecording(Input input, Manifest manifest)
      throws IOException {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder builder = factory.newDocumentBuilder();
      // The default handler prints to standard error.
      builder.setErrorHandler(new DefaultHandler());
      Element root =
          builder.parse(new ByteArrayInputStream(manifest.content())).getDocumentElement();
      return root.getAttribute("type").equals("dynamic")
          ? null
          : translatePeriods(input, manifest, root);
    } catch (SAXException | ParserConfigurationException e) {
      // A live packager may be rewriting it.
      throw new InvalidVideoException(
          "cannot parse the manifest of " + input.name() + ": " + e.getMessage());
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new IOException(
          "the manifest of " + input.name() + " is invalid: " + e.getMessage(), e);
    }
  }

  /** Section 5.3.2.1: a period lasts until the next one starts. */
  private static List<PlaylistPart> translatePeriods(Input input, Manifest manifest, Element root)
      throws IOException {
    List<PlaylistPart> parts = new ArrayList<>();
    List<Element> periods = listChildren(root, "Period");
    long startUs = 0;
    for (int index = 0; index < periods.size(); index++) {
      Element period = periods.get(index);
      startUs = parseDurationUs(period, "start", startUs);
      long endUs = startUs + parseDurationUs(period, "duration", 0);
      if (endUs == startUs) {
        endUs =
            index + 1 < periods.size()
                ? parseDurationUs(periods.get(index + 1), "start", endUs)
                : parseDurationUs(root, "mediaPresentationDuration", endUs);
      }
      // An empty period of no duration only marks a position.
      if (endUs > startUs || !listChildren(period, "AdaptationSet").isEmpty()) {
        parts.add(translatePeriod(input, manifest, period, endUs - startUs));
      }
      startUs = endUs;
    }
    return parts;
  }

  private static PlaylistPart translatePeriod(
      Input input, Manifest manifest, Element period, long durationUs) throws IOException {
    List<Rendition> renditions = new ArrayList<>();
    List<DashRepresentation> videos = new ArrayList<>();
    for (Element set : listChildren(period, "AdaptationSet")) {
      for (Element element : listChildren(set, "Representation")) {
        DashRepresentation representation =
            new DashRepresentation(input, manifest, element, durationUs);
        if (representation.hasType("audio")) {
          renditions.add(new Rendition(AUDIO_TAG, "\"", representation.listSegments()));
        } else if (representation.hasType("video") && !representation.isTrickMode()) {
          videos.add(representation);
        }
      }
    }
    if (videos.isEmpty()) {
      throw new IllegalArgumentException("a period has no video");
    }
    String group = renditions.isEmpty() ? "" : ",AUDIO=\"a\"";
    for (DashRepresentation video : videos) {
      String tag = PlaylistPart.VARIANT_TAG + ":BANDWIDTH=" + video.getBandwidth() + group + "\n";
      renditions.add(new Rendition(tag, "", video.listSegments()));
    }
    return new PlaylistPart(renditions);
  }

  @SuppressWarnings("JavaUtilDate") // Unlike java.time.Duration, xs:duration has years and months.
  private static long parseDurationUs(Element element, String attribute, long defaultUs) {
    String text = element.getAttribute(attribute).strip();
    return text.isEmpty()
        ? defaultUs
        : 1000
            * DatatypeFactory.newDefaultInstance().newDuration(text).getTimeInMillis(new Date(0));
  }
}
