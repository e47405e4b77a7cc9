package org.gareplay.protocol.phone;

import java.util.function.Consumer;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.jspecify.annotations.Nullable;

/**
 * A phone as a state machine without I/O. The driver serialises all calls, passes the phone's own
 * monotonic clock as {@code nowUs}, and reads {@link #getNextTimerUs} after each call. Byte arrays
 * that cross this interface in either direction are immutable and may be retained.
 */
public interface PhoneNode {
  void start(long nowUs);

  void onRadioFrame(long nowUs, byte[] frame, float rssiDbm);

  /** Handles a frame whose reception the radio timestamped at {@code receivedAtUs <= nowUs}. */
  default void onRadioFrame(long nowUs, long receivedAtUs, EncodedFrame frame, float rssiDbm) {
    onRadioFrame(nowUs, frame.getBytes(), rssiDbm);
  }

  /** Returns which frames may wait for a batch. It can change with each call of another method. */
  default FrameCoalescing getFrameCoalescing() {
    return FrameCoalescing.NONE;
  }

  void onTowerMessage(long nowUs, int edgeId, byte[] message);

  void onTimer(long nowUs);

  /** Returns when {@link #onTimer} is next due. An early or extra call is harmless. */
  long getNextTimerUs();

  /** Starts watching a live stream, which need not exist yet. Null stops watching. */
  void subscribeStream(long nowUs, @Nullable String stream);

  /** Asks for saved segments {@code first..last} of a live stream; retried until delivered. */
  void requestSegments(long nowUs, String stream, int first, int last);

  /** Asks for all segments of a clip, which need not be in the catalogue yet. */
  void requestClip(long nowUs, String clip);

  /** Ends the request for a clip, if there is one. A later request starts at index 0 again. */
  default void cancelClip(long nowUs, String clip) {}

  /** Asks the origin to publish {@code cut}. {@code callback} must not call this node. */
  default void requestCut(long nowUs, FanCut cut, Consumer<CutResult> callback) {
    callback.accept(CutResult.UNCONFIRMED);
  }

  void setDutyLimits(long nowUs, DutyLimits limits);

  PhoneStatus getStatus(long nowUs);
}
