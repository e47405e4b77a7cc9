package org.gareplay.server.ingest;

/** Recognises the segments that ffmpeg's DASH demuxer reads again whenever a live window slides. */
final class RewindFilter {
  /** Each rewind is longer than the one before, until a new connection starts afresh. */
  private static final long MAX_REWIND_US = 12_000_000;

  private final String inputName;
  private long latestPictureUs = DecoderLog.NO_TIMESTAMP;
  private long latestSoundUs = DecoderLog.NO_TIMESTAMP;

  RewindFilter(String inputName) {
    this.inputName = inputName;
  }

  boolean isRepeated(DecoderLog.Event frame) throws InvalidVideoException {
    if (frame instanceof DecoderLog.Sound sound) {
      boolean repeated = sound.timestampUs() <= latestSoundUs;
      latestSoundUs = Math.max(latestSoundUs, sound.timestampUs());
      return repeated;
    }
    if (!(frame instanceof DecoderLog.Picture picture)) {
      return false;
    }
    long timestampUs = picture.timestampUs();
    if (timestampUs + MAX_REWIND_US < latestPictureUs) {
      throw new InvalidVideoException(inputName + " has returned to earlier video");
    }
    boolean repeated = timestampUs <= latestPictureUs;
    latestPictureUs = Math.max(latestPictureUs, timestampUs);
    return repeated;
  }
}
