import { callApi, enqueueCut, showToast, waitMs } from './common.js';
import { translate } from './translate.js';

/** After this long without the origin's answer, the phone's own copy plays. */
const SAVE_TIMEOUT_MS = 3000;
export const UNAVAILABLE_REASON = translate('This replay is not available right now.');
const END_REASONS = {
  withdrawn: translate('The venue withdrew this replay.'),
  camera_stopped: translate('The venue has stopped this replay’s camera.'),
  // The phone may have missed the withdrawal.
  unknown: UNAVAILABLE_REASON,
};

const getClipPath = (name) => `/clips/${encodeURIComponent(name)}`;
const fetchStatus = async (path, query = {}) => (await fetch(`${path}/status?${new URLSearchParams(query)}`)).json();

/** The video of one replay: a listed clip, or the last seconds of a camera. */
export class ReplaySource {
  title;
  /** A promise of what Player.playReplay takes. */
  description;
  /** A listed replay's row in the phone's API, and the video that plays: its angle, or that row. */
  clip = null;
  video = null;

  /** The directories whose withdrawal ends this replay. */
  #paths = [];
  #downloadPath = null;
  /** The phone's own short copy, while the origin's cut plays instead. */
  #ownCopy = null;

  static fromClip(clip, video) {
    const { name, in_ms, duration_ms } = video;
    const source = Object.assign(new ReplaySource(), { clip, video, title: clip.title || clip.name });
    source.#downloadPath = getClipPath(name);
    source.#paths.push(source.#downloadPath);
    source.description = Promise.resolve({ path: source.#downloadPath, in_ms, out_ms: in_ms + duration_ms });
    return source;
  }

  /** Ends with the picture on screen, behindMs before the newest video. If canSave, lists it for everyone. */
  static fromLastSeconds(stream, behindMs, canSave) {
    const source = new ReplaySource();
    source.title = translate('Last 10 seconds');
    source.description = source.#openLastSeconds(stream, behindMs, canSave);
    return source;
  }

  /** Updates the title and the angles. Returns why the venue no longer allows this replay, if it does not. */
  async refreshStatus() {
    const statuses = await Promise.all(this.#paths.map((path) => fetchStatus(path)));
    if (this.clip && statuses[0].availability === 'playable') {
      this.clip = await callApi('GET', `clips/${encodeURIComponent(this.video.name)}`);
      this.title = this.clip.title || this.clip.name;
    }
    return statuses.map(({ availability }) => END_REASONS[availability]).findLast(Boolean);
  }

  /** Returns the moment's row as one of its other angles has it, or null if none of them is playable. */
  async fetchOtherAngles() {
    const angles = this.clip?.moment?.angles.filter(({ name }) => name !== this.video.name) ?? [];
    const statuses = await Promise.all(angles.map(({ name }) => fetchStatus(getClipPath(name))));
    const playable = angles.find((angle, index) => statuses[index].availability === 'playable');
    return playable ? callApi('GET', `clips/${encodeURIComponent(playable.name)}`) : null;
  }

  /** Cancels the download, which would delay the next one, unless successor needs it. */
  cancelDownload(successor) {
    if (this.#downloadPath === null || this.#downloadPath === successor?.#downloadPath) return;
    // The phone also cancels an idle download, so a failed request needs no retry.
    fetch(this.#downloadPath, { method: 'DELETE', keepalive: true }).catch(() => {});
  }

  /** Replaces the origin's cut with the phone's own copy. Returns false if no cut is playing. */
  switchToOwnCopy() {
    if (this.#ownCopy === null) return false;
    this.cancelDownload(null);
    this.description = Promise.resolve(this.#describeCopy(this.#ownCopy));
    this.#ownCopy = this.#downloadPath = null;
    return true;
  }

  #describeCopy({ path, duration_ms, complete }) {
    if (!complete) this.title = translate('Last {seconds} s on this phone', { seconds: Math.max(1, Math.round(duration_ms / 1000)) });
    return { path, in_ms: 0, out_ms: duration_ms };
  }

  /** Plays the phone's own copy at once. Just after a camera switch that is too short, so the cut plays. */
  async #openLastSeconds(stream, behindMs, canSave) {
    const copy = await callApi('POST', `recent?${new URLSearchParams({ stream, behind_ms: behindMs })}`);
    this.#paths.push(copy.path);
    const saving = canSave ? this.#saveCut(stream, copy.last_segment) : null;
    const cut = copy.complete ? null : await this.#describeCut(await Promise.race([saving, waitMs(SAVE_TIMEOUT_MS)]), copy.last_segment);
    if (!cut) return this.#describeCopy(copy);
    this.#downloadPath = cut.path;
    this.#ownCopy = copy;
    return cut;
  }

  /** Returns the directory of the origin's clip, or null if there is none. */
  async #saveCut(stream, last) {
    try {
      const { name } = await enqueueCut(() => callApi('POST', 'cuts', { stream, last }));
      this.#paths.push(getClipPath(name));
      showToast(translate('Saved to Replays'));
      return getClipPath(name);
    } catch (error) {
      const values = { reason: error.message };
      showToast(error.refused ? translate('Not saved to Replays: {reason}', values) : translate('Saving to Replays was not confirmed: {reason}', values));
      return null;
    }
  }

  /** Returns the description of the seconds that end with segment last, in the saved clip under path. */
  async #describeCut(path, last) {
    const status = path && (await fetchStatus(path, { last }));
    return status?.availability === 'playable' ? { ...status, path } : null;
  }
}
