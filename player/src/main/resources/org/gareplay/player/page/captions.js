import { Cea608Decoder } from './caption-decoder.js';

const VIDEO_TIMESCALE = 90_000;
/** A caption whose erasure was in a skipped segment disappears after this long. */
const MAX_CUE_S = 16;
/** Version 1, with a data offset and all four fields of each sample. */
const RUN_LAYOUT = 0x01000f01;
const SEI_TYPE = 6;
const REGISTERED_USER_DATA = 4;
/** The offset of the first triplet in the NAL unit that the publisher writes. */
const TRIPLET_OFFSET = 13;
const VALID_FIELD_1 = 0xfc;

const tracksByVideo = new WeakMap();

/** Returns the boxes from start to end, with the offsets of their payloads. */
function listBoxes(view, start, end) {
  const boxes = [];
  for (let offset = start; offset + 8 <= end && view.getUint32(offset) >= 8; offset += view.getUint32(offset)) {
    const type = String.fromCharCode(...new Uint8Array(view.buffer, offset + 4, 4));
    boxes.push({ type, start: offset, payload: offset + 8, end: offset + view.getUint32(offset) });
  }
  return boxes;
}

/** Yields each video frame's time and offset. Fragments with captions have the packager's layout, with the video first. */
function* iterateFrames(view) {
  const findChild = (parent, type) => listBoxes(view, parent.payload, parent.end).find((box) => box.type === type);
  for (const fragment of listBoxes(view, 0, view.byteLength).filter((box) => box.type === 'moof')) {
    const track = findChild(fragment, 'traf');
    const run = findChild(track, 'trun');
    if (view.getUint32(run.payload) !== RUN_LAYOUT) continue;
    let time = Number(view.getBigUint64(findChild(track, 'tfdt').payload + 4));
    let offset = fragment.start + view.getUint32(run.payload + 8);
    for (let entry = run.payload + 12; entry < run.end; entry += 16) {
      yield { timeS: time / VIDEO_TIMESCALE, offset };
      time += view.getUint32(entry);
      offset += view.getUint32(entry + 4);
    }
  }
}

/** Turns the CEA-608 captions in a playlist's parts into cues. Browsers do not decode them from Media Source Extensions. */
export class CaptionReader {
  #video;
  #decoder = new Cea608Decoder();
  #text = '';
  #cue = null;

  /** Removes the cues of the element's previous source. */
  constructor(video) {
    this.#video = video;
    this.removeBefore(Infinity);
  }

  /** offsetS is the element's time at the parts' time 0. */
  addPart(bytes, offsetS) {
    const view = new DataView(bytes);
    for (const { timeS, offset } of iterateFrames(view)) {
      // Captions are the first NAL unit of their frame.
      const unit = new Uint8Array(bytes, offset + 4, view.getUint32(offset));
      if (unit[0] !== SEI_TYPE || unit[1] !== REGISTERED_USER_DATA) continue;
      for (let index = TRIPLET_OFFSET; index + 3 <= unit.length; index += 3) {
        if (unit[index] === VALID_FIELD_1) this.#decoder.addPair(unit[index + 1], unit[index + 2]);
      }
      this.#showText(this.#decoder.getText(), timeS + offsetS);
    }
  }

  removeBefore(timeS) {
    const track = tracksByVideo.get(this.#video);
    if (!track) return;
    // A track that the native controls have disabled lists no cues.
    if (track.mode === 'disabled') track.mode = 'hidden';
    Array.from(track.cues).filter((cue) => cue.endTime < timeS).forEach((cue) => track.removeCue(cue));
  }

  #showText(text, timeS) {
    if (text === this.#text) return;
    if (this.#cue) this.#cue.endTime = Math.min(this.#cue.endTime, timeS);
    this.#text = text;
    this.#cue = text ? new VTTCue(timeS, timeS + MAX_CUE_S, text.replaceAll('&', '&amp;').replaceAll('<', '&lt;')) : null;
    if (!this.#cue) return;
    if (!tracksByVideo.has(this.#video)) tracksByVideo.set(this.#video, this.#video.addTextTrack('captions', 'CC1'));
    tracksByVideo.get(this.#video).addCue(this.#cue);
  }
}

/** Shows button once video has captions, which it then switches on and off. */
export function initialiseCaptions(video, button) {
  const tracks = video.textTracks;
  const isShowing = () => Array.from(tracks).some((track) => track.mode === 'showing');
  tracks.onaddtrack = () => (button.hidden = false);
  tracks.onchange = () => button.setAttribute('aria-pressed', isShowing());
  button.onclick = () => tracks.length > 0 && (tracks[0].mode = isShowing() ? 'hidden' : 'showing');
}
