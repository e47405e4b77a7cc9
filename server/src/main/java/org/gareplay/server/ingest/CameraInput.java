package org.gareplay.server.ingest;

import org.jspecify.annotations.Nullable;

/**
 * What ffmpeg reads. Only operators may choose these values.
 *
 * @param location a file, a capture device or a URL
 * @param ffmpegFormat ffmpeg's input format, such as {@code v4l2}; detected if null
 * @param loop whether a file repeats without end
 */
public record CameraInput(String location, @Nullable String ffmpegFormat, boolean loop) {}
