package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** What one {@link DecoderProcess} reads of a {@link Source}. */
interface Part {
  /** Opens bytes at their start. */
  interface ContentOpener {
    InputStream openContent() throws IOException;
  }

  /** Returns a part that ffmpeg opens by itself. */
  static Part ofInput(Input input) {
    return () -> input;
  }

  /** {@code input} must have the URL {@code pipe:0}. */
  static Part ofContent(Input input, ContentOpener opener) {
    return new Part() {
      @Override
      public Input getInput() {
        return input;
      }

      @Override
      public InputStream openContent() throws IOException {
        return opener.openContent();
      }
    };
  }

  Input getInput();

  /**
   * Returns ffmpeg's standard input, or null if ffmpeg opens the input's URL. Until {@link
   * #releaseContent}, another call gives the same bytes to another process.
   */
  default @Nullable InputStream openContent() throws IOException {
    return null;
  }

  /** Declares that {@link #openContent} is not called again. */
  default void releaseContent() {}

  /** Returns false if the part follows the previous one directly, whatever its timestamps are. */
  default boolean continuesTimestamps() {
    return false;
  }

  /** Returns whether a {@link PartSplitter} ends this part when its tracks change. */
  default boolean isSplit() {
    return false;
  }

  /**
   * Returns whether a later part may have audio that belongs to this one's last pictures. Can
   * become true while the part is decoded.
   */
  default boolean expectsAudio() {
    return false;
  }

  /** Returns whether the content so far has an audio packet after this picture's packet. */
  default boolean hasAudioAfter(long pictureUs) {
    return false;
  }

  /** Returns whether the content certainly starts with a whole key frame. */
  default boolean hasWholeStart() {
    return false;
  }

  /** Returns whether the content, once it has ended, certainly ends with a whole picture. */
  default boolean hasWholeEnd() {
    return false;
  }

  /** Returns whether the content has ended for a change of tracks. */
  default boolean isReplaced() {
    return false;
  }

  /**
   * Returns the timestamp from which the next part has the pictures, if that part repeats this
   * one's last group of pictures; or else {@link DecoderLog#NO_TIMESTAMP}. Final once the content
   * has ended.
   */
  default long getCutUs() {
    return DecoderLog.NO_TIMESTAMP;
  }
}
