package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A part of an HLS or DASH recording that ffmpeg can decode in one pass, in the form of HLS. */
record PlaylistPart(List<Rendition> renditions) {
  static final String VARIANT_TAG = "#EXT-X-STREAM-INF";

  /** A media playlist, and the text before and after its URI in a master playlist, if any. */
  record Rendition(String prefix, String suffix, MediaPlaylist playlist) {}

  boolean hasVariants() {
    return renditions.stream()
            .filter(rendition -> rendition.prefix().startsWith(VARIANT_TAG))
            .count()
        > 1;
  }

  /** Returns the duration that the segments exceed unless one of them is incomplete. */
  long getMinDurationUs() {
    return renditions.stream()
        .mapToLong(rendition -> rendition.playlist().getMinDurationUs())
        .min()
        .orElse(0);
  }

  /** Writes the playlists into an empty directory, and returns the one to open. */
  Path writePlaylists(Path directory) throws IOException {
    StringBuilder master = new StringBuilder("#EXTM3U\n");
    for (int index = 0; index < renditions.size(); index++) {
      Rendition rendition = renditions.get(index);
      Path file =
          Files.writeString(
              directory.resolve(index + ".m3u8"), rendition.playlist().formatPlaylist());
      if (rendition.prefix().isEmpty()) {
        return file;
      }
      master.append(rendition.prefix() + file.getFileName() + rendition.suffix() + "\n");
    }
    return Files.writeString(directory.resolve("master.m3u8"), master);
  }
}
