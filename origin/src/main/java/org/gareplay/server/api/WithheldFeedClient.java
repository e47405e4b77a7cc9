package org.gareplay.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.publisher.WithheldFiles;

/** Copies the withheld segments of a fan's camera from the origin into a spool, or deletes them. */
public final class WithheldFeedClient {
  private final OriginApiClient api;
  private final String path;
  private final List<String> tokens = new ArrayList<>();

  /** Lists the segments. The other methods concern only those. */
  public WithheldFeedClient(OriginApiClient api, String feedName) throws IOException {
    this.api = api;
    path = "feeds/" + feedName + "/withheld";
    for (JsonNode token : api.sendRequest("GET", path, null).path("tokens")) {
      tokens.add(token.asText());
    }
  }

  public void downloadSegments(Path spoolDirectory) throws IOException {
    for (int index = 0; index < tokens.size(); index++) {
      Files.write(
          WithheldFiles.getPath(spoolDirectory, index),
          api.downloadBytes(path + "/" + tokens.get(index)));
    }
  }

  /** Deletes the downloaded segments that a publisher has since removed from the spool. */
  public void deletePublishedSegments(Path spoolDirectory) throws IOException {
    for (int index = 0; index < tokens.size(); index++) {
      if (Files.notExists(WithheldFiles.getPath(spoolDirectory, index))) {
        deleteSegment(tokens.get(index));
      }
    }
  }

  /** Returns the number of deleted segments. */
  public int deleteSegments() throws IOException {
    for (String token : tokens) {
      deleteSegment(token);
    }
    return tokens.size();
  }

  private void deleteSegment(String token) throws IOException {
    api.sendRequest("DELETE", path + "/" + token, null);
  }
}
