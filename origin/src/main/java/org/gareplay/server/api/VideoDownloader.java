package org.gareplay.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Mp4Writer;
import org.gareplay.media.Segment;
import org.gareplay.server.ingest.Remuxer;
import org.gareplay.server.message.Names;

/** Downloads one rendition of a clip or a stream as fragmented MP4, one segment at a time. */
public final class VideoDownloader {
  private static final int PAGE_SIZE = 500;

  private final OriginApiClient client;
  private final int rendition;
  private final int pageSize;

  public VideoDownloader(OriginApiClient client, int rendition) {
    this(client, rendition, PAGE_SIZE);
  }

  VideoDownloader(OriginApiClient client, int rendition, int pageSize) {
    this.pageSize = pageSize;
    this.client = client;
    this.rendition = rendition;
  }

  /** Returns the part of {@link #downloadClip}'s output between the clip's in and out points. */
  public Remuxer.Range getClipRange(String name, int angle) throws IOException {
    JsonNode clip = client.sendRequest("GET", "clips/" + Names.checkClipName(name), null);
    if (clip.path("kind").asText().equals("fan_feed")) {
      throw new IllegalArgumentException(
          "\"" + name + "\" is a live feed; once approved, it is the stream of that name");
    }
    JsonNode video = angle == 0 ? clip : clip.path("moment").path("angles").path(angle);
    if (video.isMissingNode()) {
      throw new IllegalArgumentException("clip \"" + name + "\" has no angle " + angle);
    }
    long inMs = video.path("in_ms").asLong();
    return new Remuxer.Range(inMs, inMs + video.path("duration_ms").asLong());
  }

  /** {@code angle} is 0 unless the clip is a moment. */
  public void downloadClip(String name, int angle, OutputStream output) throws IOException {
    client.downloadBody(
        "clips/"
            + Names.checkClipName(name)
            + "/preview?rendition="
            + rendition
            + "&angle="
            + angle,
        output);
  }

  /** Returns the id of each stream that has had {@code name}, oldest first. */
  public JsonNode listStreamIds(String name) throws IOException {
    return client
        .sendRequest("GET", "streams/" + Names.checkStreamName(name) + "/segments?limit=1", null)
        .path("stream_ids");
  }

  /**
   * Lists the saved segments first, so that a slow download of a live stream ends, and writes them.
   * A {@code requestedId} of 0 selects the stream that has {@code name} at the start.
   *
   * @return the numbers of the omitted segments: those without a file, and those that depend on one
   */
  public List<Integer> downloadStream(String name, int requestedId, OutputStream output)
      throws IOException {
    int streamId = requestedId;
    String path = "streams/" + Names.checkStreamName(name) + "/segments";
    List<Integer> numbers = new ArrayList<>();
    int nextNumber = 0;
    JsonNode page;
    do {
      // The list is that of the top rendition, so a segment that lacks this one is an error.
      String query = "?limit=" + pageSize + "&first=" + nextNumber;
      JsonNode response = client.sendRequest("GET", path + query + "&stream_id=" + streamId, null);
      streamId = response.path("stream_id").asInt();
      page = response.path("segments");
      for (JsonNode segment : page) {
        int number = segment.path("segment").asInt();
        numbers.add(number);
        nextNumber = number + 1;
      }
    } while (page.size() == pageSize);
    Mp4Writer writer = new Mp4Writer(output);
    List<Integer> omittedNumbers = new ArrayList<>();
    boolean previousWritten = true;
    for (int number : numbers) {
      previousWritten = copySegment(path + "/" + number, streamId, writer, previousWritten);
      if (!previousWritten) {
        omittedNumbers.add(number);
      }
    }
    if (omittedNumbers.size() == numbers.size()) {
      throw new IOException(
          "stream \"%s\" has no saved segment%s"
              .formatted(name, omittedNumbers.isEmpty() ? "" : " with the files that it needs"));
    }
    return omittedNumbers;
  }

  /** Returns whether the segment was written. */
  private boolean copySegment(String path, int streamId, Mp4Writer writer, boolean previousWritten)
      throws IOException {
    try {
      byte[] bytes =
          client.downloadBytes(path + "?rendition=" + rendition + "&stream_id=" + streamId);
      if (!previousWritten && !Segment.isIndependent(bytes)) {
        return false;
      }
      writer.writeSegment(bytes);
      return true;
    } catch (OriginApiClient.MissingFileException e) {
      return false;
    } catch (MalformedMediaException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }
}
