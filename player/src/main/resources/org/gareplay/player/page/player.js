import { LiveEdge } from './live-edge.js';
import { PartLoader, canLoadParts } from './part-loader.js';

const CONTROL_INTERVAL_MS = 20;
const RETRY_DELAY_MS = 500;
/** With less buffered, the audio output underflows, and recovery takes longer than a hold. */
const MIN_BUFFER_S = 0.08;
/** Absorbs the controller's own error, so that a part that arrives as expected causes no hold. */
const MARGIN_S = 0.07;
/** Rate correction starts above this error, and stops when the error changes sign. */
const DEAD_BAND_S = 0.025;
const RATE_STEP = 0.05;
const LAG_PER_RATE_STEP_S = 0.1;
/** Apple's browsers stutter at each change of rate (WebKit bug 208142), so they only hold and seek. */
const MAX_RATE_CORRECTION = navigator.vendor.startsWith('Apple') ? 0 : 0.25;
/** A larger lag takes too long to recover by playing faster. */
const SEEK_THRESHOLD_S = 0.8;
/** Live video is removed from the browser's buffer after this long. */
const BACK_BUFFER_MS = 10_000;

/**
 * Plays the phone's video. With Media Source Extensions it follows the live edge; without them the
 * browser plays the phone's HLS at its own delay.
 */
export class Player {
  live = true;

  #video;
  /** A canvas that covers the video with its last picture during a change of angle. */
  #heldPicture;
  #onReplayError;
  #loading = new AbortController();
  #replay = null;
  #startPositionMs = 0;
  #lastTimeS = 0;
  #progressAtMs = -Infinity;
  #waitingSinceMs = 0;

  constructor(video, heldPicture, onReplayError) {
    this.#video = video;
    this.#heldPicture = heldPicture;
    this.#onReplayError = onReplayError;
    ['seeking', 'waiting'].forEach((type) => video.addEventListener(type, () => (this.#waitingSinceMs = performance.now())));
    video.addEventListener('timeupdate', () => {
      if (video.currentTime > this.#lastTimeS) this.#progressAtMs = performance.now();
      this.#lastTimeS = video.currentTime;
    });
  }

  /** Plays stream, or nothing if it is null. */
  playLive(stream) {
    const signal = this.#resetVideo(true);
    if (stream === null) return;
    const retry = () => setTimeout(() => signal.aborted || this.playLive(stream), RETRY_DELAY_MS);
    this.#video.addEventListener('error', retry, { signal });
    if (canLoadParts) this.#loadLiveParts(stream, signal).catch(retry);
    else this.#video.src = `/live/index.m3u8?${new URLSearchParams({ stream })}`;
  }

  /** Plays from in_ms to out_ms of the replay under path. Takes these fields or a promise of them. */
  async playReplay(description, { positionMs = 0, rate = 1, paused = false } = {}) {
    const signal = this.#resetVideo(false);
    const video = this.#video;
    video.defaultPlaybackRate = video.playbackRate = rate;
    video.autoplay = !paused;
    this.#startPositionMs = positionMs;
    video.addEventListener('error', this.#onReplayError, { signal });
    // Creating the native controls blocks the main thread, so it follows the first frame.
    video.addEventListener('loadeddata', () => (video.controls = true), { signal });
    try {
      const replay = await description;
      signal.throwIfAborted();
      this.#replay = replay;
      this.#waitingSinceMs = performance.now();
      const skipToMs = (timeMs) => Math.round(1000 * video.currentTime) < Math.round(timeMs) && (video.currentTime = timeMs / 1000);
      video.addEventListener('loadedmetadata', () => skipToMs(Math.max(positionMs, replay.in_ms)), { signal });
      // The native controls restart at time 0.
      video.addEventListener('seeking', () => skipToMs(replay.in_ms), { signal });
      if (canLoadParts) {
        const loader = new PartLoader(video, signal);
        await Promise.all([loader.setDurationS(replay.out_ms / 1000), loader.loadParts(replay.path)]);
      } else {
        video.src = `${replay.path}/index.m3u8`;
      }
    } catch {
      if (!signal.aborted) this.#onReplayError();
    }
  }

  /**
   * Replaces the replay with another angle, at the same rate and at the position that
   * convertPositionMs returns for the current one. After the end, the other angle plays whole.
   */
  changeAngle(description, convertPositionMs) {
    const video = this.#video;
    const canvas = this.#heldPicture;
    const { playbackRate: rate, ended } = video;
    // An angle that has not played yet is still at time 0, and paused until it can play.
    const started = video.played.length > 0;
    const paused = video.paused && (started || !video.autoplay);
    const positionMs = started || video.currentTime > 0 ? 1000 * video.currentTime : this.#startPositionMs;
    const hadPicture = this.hasPicture();
    if (canvas.hidden && hadPicture) {
      Object.assign(canvas, { width: video.videoWidth, height: video.videoHeight }).getContext('2d').drawImage(video, 0, 0);
    }
    this.playReplay(description, ended ? { rate } : { rate, paused, positionMs: convertPositionMs(positionMs) });
    canvas.hidden = !hadPicture;
    const showVideo = () => (canvas.hidden ||= !video.seeking);
    ['loadeddata', 'seeked'].forEach((type) => video.addEventListener(type, showVideo, { signal: this.#loading.signal }));
  }

  /** Plays the replay from its in point, at the current rate. */
  restartReplay() {
    const video = this.#video;
    if (!this.#replay) return;
    const { buffered, playbackRate } = video;
    const inS = this.#replay.in_ms / 1000;
    if (canLoadParts && buffered.length > 0 && buffered.start(0) > inS + DEAD_BAND_S) {
      // The browser has evicted the start of a long replay.
      this.playReplay(this.#replay, { rate: playbackRate });
    } else {
      video.currentTime = inS;
      video.play().catch(() => {}); // Rejected if the fan leaves the replay first.
    }
  }

  hasPicture() {
    return this.#video.videoWidth > 0 || !this.#heldPicture.hidden;
  }

  /** Returns for how long the playhead has not advanced; infinite before it first does. */
  getStalledMs() {
    return performance.now() - this.#progressAtMs;
  }

  /** Returns for how long the video at the playhead has been missing. */
  getWaitingMs() {
    const { seeking, paused, readyState } = this.#video;
    const requiredState = paused ? HTMLMediaElement.HAVE_CURRENT_DATA : HTMLMediaElement.HAVE_FUTURE_DATA;
    return seeking || readyState < requiredState ? performance.now() - this.#waitingSinceMs : 0;
  }

  /** Returns how far the picture is behind the newest video that the browser has. */
  getBehindMs() {
    const { buffered, currentTime } = this.#video;
    const endS = buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
    return Math.max(0, Math.round(1000 * (endS - currentTime)));
  }

  /** Stops the current source, and returns a signal that aborts when the next one is stopped. */
  #resetVideo(live) {
    this.#loading.abort();
    this.#loading = new AbortController();
    this.live = live;
    this.#replay = null;
    this.#lastTimeS = 0;
    this.#progressAtMs = -Infinity;
    this.#waitingSinceMs = performance.now();
    this.#heldPicture.hidden = true;
    Object.assign(this.#video, { controls: false, autoplay: true, defaultPlaybackRate: 1 });
    this.#video.removeAttribute('src');
    this.#video.load();
    return this.#loading.signal;
  }

  #loadLiveParts(stream, signal) {
    const loader = new PartLoader(this.#video, signal);
    const edge = new LiveEdge();
    const timer = setInterval(
      () => this.#followEdge((edge.getExpectedEndMs(performance.now()) - loader.originMs) / 1000),
      CONTROL_INTERVAL_MS,
    );
    signal.addEventListener('abort', () => clearInterval(timer));
    let checkpoint = null;
    return loader.loadParts('/live', { stream }, async (part) => {
      edge.addArrival(part, performance.now() - part.age_ms);
      checkpoint ??= part;
      if (part.key_frame && part.start_ms - checkpoint.start_ms >= BACK_BUFFER_MS) {
        await loader.removeBefore(checkpoint);
        checkpoint = part;
      }
    });
  }

  /** Steers the playhead so that the buffer is at its minimum just when the next part is due. */
  #followEdge(expectedEndS) {
    const video = this.#video;
    const { buffered, currentTime } = video;
    if (buffered.length === 0) return;
    if (document.hidden) {
      video.playbackRate = 1; // A hidden page's timers are too slow to end a hold.
      return;
    }
    const startS = buffered.start(buffered.length - 1);
    const endS = buffered.end(buffered.length - 1);
    const targetS = expectedEndS - MIN_BUFFER_S - MARGIN_S;
    const reachableS = Math.max(startS, Math.min(targetS, endS - MIN_BUFFER_S - MARGIN_S));
    const lagS = targetS - currentTime;
    const bufferS = endS - currentTime;
    const inGap = currentTime < startS - DEAD_BAND_S;
    if (inGap || (!video.seeking && reachableS - currentTime > SEEK_THRESHOLD_S)) {
      video.currentTime = reachableS;
    } else if (bufferS < MIN_BUFFER_S) {
      video.playbackRate = 0;
    } else if (lagS > 0 && bufferS < MIN_BUFFER_S + MARGIN_S) {
      video.playbackRate = 1; // Faster audio reads further ahead, and would underflow.
    } else if (Math.abs(lagS) > DEAD_BAND_S) {
      const correction = RATE_STEP * Math.ceil(Math.abs(lagS) / LAG_PER_RATE_STEP_S);
      video.playbackRate = 1 + Math.sign(lagS) * Math.min(MAX_RATE_CORRECTION, correction);
    } else if (video.playbackRate === 0 || lagS * (video.playbackRate - 1) < 0) {
      video.playbackRate = 1;
    }
    // Browsers pause a hidden page's video; a refusal to resume is retried at the next interval.
    if (video.paused) video.play().catch(() => {});
  }
}
