import { getElement, renderChoices, setText } from './common.js';
import { translate } from './translate.js';

const OFFER_DURATION_MS = 30_000;
/** Whole angles differ by up to a frame at each end. */
const MAX_SHORTFALL_MS = 200;

/** Returns the video that a replay's tile shows and starts with: a whole angle, or the clip itself. */
export function selectFirstVideo(clip) {
  const videos = clip.moment?.angles ?? [clip];
  const longestMs = Math.max(...videos.map((video) => video.duration_ms));
  const whole = videos.filter((video) => video.duration_ms >= longestMs - MAX_SHORTFALL_MS);
  return whole.find((video) => video.has_thumbnail) ?? whole[0] ?? clip;
}

/** Returns the position in angle target that shows the same instant as positionMs in angle source. */
export const convertPositionMs = (positionMs, source, target) =>
  Math.max(target.in_ms, Math.min(target.duration_ms, positionMs + source.start_ms - target.start_ms));

/** Lists the angles of the replay, if it has several. A tap calls onSelect with the angle's name. */
export function renderAngles(replay, onSelect) {
  const angles = replay?.clip?.moment?.angles ?? [];
  const choices = angles.map(({ name, title }, index) => ({ name, title: title ?? translate('Angle {number}', { number: index + 1 }) }));
  getElement('angles').hidden = choices.length < 2;
  renderChoices('angles', choices, replay?.video?.name, onSelect);
}

/** Offers a newly published moment over the live picture, or over a replay that has ended. */
export class MomentOffer {
  #clip = null;
  #expiresAtMs = 0;
  #knownNames = new Set();
  #highestSequence = Infinity;
  #hasPlayedLive = false;

  constructor(onSelect) {
    getElement('watch-offer').onclick = () => onSelect(this.#clip);
    getElement('dismiss-offer').onclick = () => (this.#clip = null);
  }

  /** Takes the listed replays. Those that arrive before the first live picture are a backlog. */
  updateClips(clips) {
    const venueClips = clips.filter(({ rank }) => rank !== 'fan').sort((first, second) => second.sequence - first.sequence);
    const moments = venueClips.filter(({ moment }) => moment);
    const [newest] = moments;
    if (this.#hasPlayedLive && newest?.sequence > this.#highestSequence && !this.#knownNames.has(newest.moment.name)) {
      this.#clip = newest;
      this.#expiresAtMs = Date.now() + OFFER_DURATION_MS;
    }
    this.#clip = moments.find(({ moment }) => moment.name === this.#clip?.moment.name) ?? null;
    moments.forEach(({ moment }) => this.#knownNames.add(moment.name));
    this.#highestSequence = venueClips[0]?.sequence ?? 0;
  }

  /** replay is the open ReplaySource, or null. Opening the offered moment ends the offer. */
  renderOffer(replay, hasPicture, ended) {
    this.#hasPlayedLive ||= hasPicture;
    if (Date.now() > this.#expiresAtMs || replay?.clip?.sequence === this.#clip?.sequence) this.#clip = null;
    const offered = replay && !ended ? null : this.#clip;
    getElement('offer').hidden = !offered;
    setText('offer-title', offered ? offered.title || offered.moment.name : '');
  }
}
