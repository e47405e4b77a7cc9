const SEGMENT_MS = 2000;
/** Time from a segment's deadline to its first frame: playlist reload, download and decoder queue. */
const HAND_OFF_MS = 300;
const CONTROL_INTERVAL_MS = 100;
const RETRY_DELAY_MS = 500;
const SEEK_THRESHOLD_S = 0.5;
const HOLD_THRESHOLD_S = 0.2;
const DEAD_BAND_S = 0.05;
const RATE_CORRECTION = 0.05;
/** Builds the buffer after a camera switch. Otherwise an early picture is held until it is due. */
const RATE_AFTER_SWITCH = 0.75;

/** Splits a live segment's title, "OUTCOME STREAM". */
function parseTitle(fragment) {
  const [outcome, stream = ''] = fragment.title.split(' ');
  return { outcome, stream: decodeURIComponent(stream.replaceAll('+', ' ')) };
}

/**
 * Plays the phone's HLS output. Live video is held at the lowest latency at which a segment that
 * arrives at its deadline causes no stall.
 */
export class Player {
  stream = null;
  playoutDelayMs = 0;
  /** The server's clock minus the browser's. */
  clockOffsetMs = 0;
  live = true;

  #video;
  #onReplayError;
  #hls = null;
  #retryTimer;

  constructor(video, onReplayError) {
    this.#video = video;
    this.#onReplayError = onReplayError;
    setInterval(() => this.#controlLatency(), CONTROL_INTERVAL_MS);
  }

  playLive() {
    this.#loadSource('/live/index.m3u8', true);
  }

  playReplay(url) {
    this.#loadSource(url, false);
  }

  /** Returns the outcome and the stream of the segment on screen, or null without one. */
  getCurrentSegment() {
    const fragment = this.#getFragments().findLast(({ start }) => start <= this.#video.currentTime);
    return fragment && this.#video.videoWidth > 0 ? parseTitle(fragment) : null;
  }

  /** Returns for how long the next live segment has been overdue; negative while on time. */
  getOverdueMs() {
    return this.#getTargetDateMs() - (this.#getFragments().at(-1)?.endProgramDateTime ?? 0);
  }

  #getFragments() {
    return this.#hls?.levels[0]?.details?.fragments ?? [];
  }

  #getTargetDateMs() {
    return Date.now() + this.clockOffsetMs - SEGMENT_MS - this.playoutDelayMs - HAND_OFF_MS;
  }

  #loadSource(url, live) {
    clearTimeout(this.#retryTimer);
    this.#hls?.destroy();
    this.live = live;
    this.#video.playbackRate = 1;
    if (!Hls.isSupported()) {
      this.#video.controls = !live;
      this.#video.src = url; // iPhones play HLS natively.
      return;
    }
    // Creating the native controls blocks the main thread, so it follows the first frame.
    this.#video.controls = false;
    this.#video.onloadeddata = () => (this.#video.controls = !live);
    this.#hls = new Hls({
      enableWorker: false,
      backBufferLength: live ? 10 : Infinity,
      startPosition: live ? -1 : 0,
      liveSyncDuration: (SEGMENT_MS + this.playoutDelayMs + HAND_OFF_MS) / 1000,
    });
    this.#hls.on(Hls.Events.ERROR, (_, error) => {
      if (!error.fatal) return;
      if (live) this.#retryTimer = setTimeout(() => this.playLive(), RETRY_DELAY_MS);
      else this.#onReplayError();
    });
    // If the playlist arrives before the MediaSource opens, hls.js idles until its 100 ms timer.
    this.#hls.once(Hls.Events.MEDIA_ATTACHED, () => {
      if (this.#hls.levels.length > 0) this.#hls.startLoad(this.#hls.config.startPosition);
    });
    this.#hls.loadSource(url);
    this.#hls.attachMedia(this.#video);
  }

  #controlLatency() {
    const video = this.#video;
    if (!this.live || video.readyState === video.HAVE_NOTHING || video.seeking) return;
    const listed = this.#getFragments();
    const firstIndex = listed.findLastIndex((item) => parseTitle(item).stream !== this.stream) + 1;
    const fragments = listed.slice(firstIndex);
    if (fragments.length === 0 || this.getOverdueMs() > 0) return;

    const targetDateMs = this.#getTargetDateMs();
    const due = fragments.findLast((item) => item.programDateTime <= targetDateMs) ?? fragments[0];
    const targetS = due.start + Math.min(due.duration, (targetDateMs - due.programDateTime) / 1000);
    const lagS = targetS - video.currentTime;
    const showsPreviousStream = firstIndex > 0 && video.currentTime < fragments[0].start;
    if (lagS > SEEK_THRESHOLD_S || showsPreviousStream) {
      video.currentTime = Math.max(targetS, fragments[0].start + DEAD_BAND_S);
    } else if (lagS < (video.playbackRate === 0 ? -DEAD_BAND_S : -HOLD_THRESHOLD_S)) {
      video.playbackRate = firstIndex > 0 ? RATE_AFTER_SWITCH : 0;
    } else {
      video.playbackRate = Math.abs(lagS) < DEAD_BAND_S ? 1 : 1 + Math.sign(lagS) * RATE_CORRECTION;
    }
    // Browsers pause a hidden page's video; a refusal to resume is retried at the next interval.
    if (video.paused && !document.hidden) video.play().catch(() => {});
  }
}
