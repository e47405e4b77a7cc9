package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.gareplay.media.Captions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the captions of one {@link DecoderProcess} to the {@link CaptionQueue}, except those of
 * pictures that another process also decodes. Captions have no timestamps, so the n-th decision
 * applies to the n-th decoded picture, whichever arrives first. Thread-safe.
 */
final class CaptionFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CaptionFilter.class);
  private static final int START_CODE_BYTES = 3;
  private static final int SLICE_TYPE = 1;
  private static final int IDR_SLICE_TYPE = 5;

  private final CaptionQueue output;
  private final Queue<byte[]> tripletsByPicture = new ArrayDeque<>();
  private final Queue<Boolean> decisions = new ArrayDeque<>();
  private boolean reading;
  private boolean latestKept = true;

  CaptionFilter(CaptionQueue output) {
    this.output = output;
  }

  /** Returns a new thread that reads the output of {@link CaptionQueue#listOutputArguments}. */
  synchronized Thread startReader(Channel.Producer<ByteBuffer> video) {
    reading = true;
    Thread reader = new Thread(() -> readUnits(video), "decoder-captions");
    reader.setDaemon(true);
    reader.start();
    return reader;
  }

  /** Decides on the captions of the next picture. */
  synchronized void addDecision(boolean kept) {
    latestKept = kept;
    if (reading) {
      decisions.add(kept);
      passCaptions();
    }
  }

  /** Treats a {@link DecoderLog.SkippedPicture} like its predecessor. */
  synchronized void repeatDecision() {
    addDecision(latestKept);
  }

  private synchronized void addPicture(byte[] triplets) {
    tripletsByPicture.add(triplets);
    passCaptions();
  }

  private void passCaptions() {
    while (!decisions.isEmpty() && !tripletsByPicture.isEmpty()) {
      byte[] triplets = tripletsByPicture.remove();
      if (decisions.remove()) {
        output.addTriplets(triplets);
      }
    }
  }

  /** Each picture has one slice, whose start code ends the preceding unit of captions. */
  private void readUnits(Channel.Producer<ByteBuffer> video) {
    ByteArrayOutputStream unit = new ByteArrayOutputStream();
    ByteArrayOutputStream triplets = new ByteArrayOutputStream();
    int latestBytes = -1;
    try {
      for (ByteBuffer bytes = video.readItem(); bytes != null; bytes = video.readItem()) {
        while (bytes.hasRemaining()) {
          latestBytes = latestBytes << 8 | (bytes.get() & 0xff);
          unit.write(latestBytes);
          int type = latestBytes >>> 8 == 1 ? latestBytes & 0x1f : 0;
          if (type == SLICE_TYPE || type == IDR_SLICE_TYPE) {
            addPicture(triplets.toByteArray());
            triplets.reset();
          } else if ((latestBytes & 0xffffff) == 1) {
            if (unit.size() > START_CODE_BYTES + 1) {
              triplets.writeBytes(Captions.readTriplets(unit.toByteArray()));
            }
            unit.reset();
          }
        }
      }
    } catch (IOException e) {
      LOGGER.debug("the captions have ended: {}", e.toString());
    }
  }
}
