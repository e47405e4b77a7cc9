import { CaptionReader } from './captions.js';
import { waitMs } from './common.js';

/** iPhones have only the managed variant, from iOS 17.1. */
const MediaSourceClass = window.MediaSource ?? window.ManagedMediaSource;
const QUOTA_RETRY_MS = 1000;
/** Each empty poll lasts 6 s. */
const MAX_EMPTY_POLL_COUNT = 10;

export const canLoadParts = MediaSourceClass !== undefined;

const waitForEvent = (target, type) =>
  new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));

/** Feeds a video element with the parts of one of the phone's playlists. */
export class PartLoader {
  /** The position of the element's time 0 on the playlist's timeline. */
  originMs = 0;

  #source = new MediaSourceClass();
  #opened = waitForEvent(this.#source, 'sourceopen');
  #buffer = null;
  #codecs = null;
  #captions;
  #signal;

  /** Attaches to video until signal aborts. */
  constructor(video, signal) {
    this.#signal = signal;
    this.#captions = new CaptionReader(video);
    video.disableRemotePlayback = true; // ManagedMediaSource does not open otherwise.
    const url = URL.createObjectURL(this.#source);
    video.src = url;
    signal.addEventListener('abort', () => URL.revokeObjectURL(url));
  }

  /** Declares a replay's length, so that the element can seek to video that has not arrived yet. */
  async setDurationS(durationS) {
    await this.#opened;
    this.#source.duration = durationS;
  }

  /**
   * Appends each part under directory, and awaits onPart with its description. Rejects if
   * playback fails or no part arrives for a minute.
   */
  async loadParts(directory, query = {}, onPart = () => {}) {
    let position = {};
    for (let emptyCount = 0; ; ) {
      const url = `${directory}/next?${new URLSearchParams({ ...query, ...position })}`;
      const response = await fetch(url, { signal: this.#signal });
      if (!response.ok) throw new Error(`HTTP status ${response.status} for ${url}`);
      const part = JSON.parse(response.headers.get('GaReplay-Part'));
      if (part?.ended) break;
      emptyCount = part ? 0 : emptyCount + 1;
      if (emptyCount === MAX_EMPTY_POLL_COUNT) throw new Error(`no part arrived at ${url}`);
      if (!part) continue;
      await this.#appendPart(part, await response.arrayBuffer());
      await onPart(part);
      position = { number: part.number + 1, period: part.period };
    }
    this.#source.endOfStream();
  }

  /** Drops the video before a part that has a key frame. */
  async removeBefore(part) {
    // Browsers remove up to the next key frame, so the range ends just before this one.
    const endS = (part.start_ms - this.originMs - 1) / 1000;
    if (endS <= 0) return;
    this.#captions.removeBefore(endS);
    this.#buffer.remove(0, endS);
    await waitForEvent(this.#buffer, 'updateend');
  }

  async #appendPart(part, bytes) {
    const type = `video/mp4; codecs="${part.codecs}"`;
    await this.#opened;
    if (!this.#buffer) {
      // start_ms is rounded, and browsers drop a key frame before time 0 with all that depends on it.
      this.originMs = part.start_ms - 1;
      this.#buffer = this.#source.addSourceBuffer(type);
      this.#buffer.timestampOffset = -this.originMs / 1000;
    } else if (part.codecs !== this.#codecs) {
      this.#buffer.changeType(type);
    }
    this.#codecs = part.codecs;
    while (!this.#tryAppend(bytes)) await waitMs(QUOTA_RETRY_MS);
    await waitForEvent(this.#buffer, 'updateend');
    this.#signal.throwIfAborted();
    this.#captions.addPart(bytes, -this.originMs / 1000);
  }

  /** Returns false while the buffer is full, which lasts until more of a long clip has played. */
  #tryAppend(bytes) {
    try {
      this.#buffer.appendBuffer(bytes);
      return true;
    } catch (error) {
      if (error.name === 'QuotaExceededError') return false;
      throw error;
    }
  }
}
