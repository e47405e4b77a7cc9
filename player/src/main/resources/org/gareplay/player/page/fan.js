import { findSubscribed, getPlayableStream, listCameras, renderCameras, selectStream } from './cameras.js';
import { initialiseCaptions } from './captions.js';
import { callApi, getElement, setText, showToast } from './common.js';
import { MomentOffer, convertPositionMs, renderAngles, selectFirstVideo } from './moments.js';
import { Player } from './player.js';
import { ReplaySource, UNAVAILABLE_REASON } from './replay-source.js';
import { ReplayList } from './replays.js';
import { initialiseSettings, restoreLimits } from './settings.js';
import { initialiseSharing, renderFeedState } from './share.js';
import { translate } from './translate.js';

const POLL_INTERVAL_MS = 500;
const OVERLAY_INTERVAL_MS = 100;
const STALL_NOTICE_MS = 1000;
const LOADING_NOTICE_MS = 300;
/** After waiting this long for the origin's cut, “Last 10 seconds” plays the phone's own copy. */
const CUT_TIMEOUT_MS = 5000;
const SLOW_MOTION_RATE = 0.25;
const QUALITY_LABELS = {
  reduced: translate('Lower quality'),
  key_only: translate('Weak signal: stills only'),
  skipped: translate('No signal: video skipped'),
};
const FAILURE_NOTICES = {
  TICKET_REJECTED: translate('Your ticket is not valid for this match. It may belong to another match or venue.'),
  TICKET_REVOKED: translate('The venue has revoked your ticket. Please contact the ticket office.'),
  UNSUPPORTED_VERSION: translate('Please update this app. Its version does not match the venue’s.'),
  WRONG_ORIGIN_KEY: translate('This video is not signed with the venue’s key.'),
};

const video = getElement('video');
const player = new Player(video, getElement('held-picture'), () => playOwnCopy() || checkReplay(UNAVAILABLE_REASON));
const showClip = (clip) => showReplay(ReplaySource.fromClip(clip, selectFirstVideo(clip)));
const replayList = new ReplayList(showClip);
const momentOffer = new MomentOffer(showClip);
let state = null;
let connected = false;
let replay = null;
/** The camera that the fan chose, which differs from the subscription while it has no video. */
let chosenStream = null;
/** State requests run one at a time, so that an older answer never replaces a newer one. */
let lastRefresh = Promise.resolve();
/** Whether the page itself is leaving the history entry of a replay. */
let leavingHistoryEntry = false;

/** Gives a replay a history entry, so that the browser's Back returns to live video. */
function updateHistory() {
  if (leavingHistoryEntry || player.live === !history.state?.replay) return;
  leavingHistoryEntry = player.live;
  if (player.live) history.back();
  else history.pushState({ replay: true }, '');
}

function handleHistoryChange() {
  const requestedByFan = !leavingHistoryEntry;
  leavingHistoryEntry = false;
  if (requestedByFan && !player.live) showLive();
  else updateHistory();
}

/** Switches to source, or to live video if it is null. */
function showReplay(source) {
  replay?.cancelDownload(source);
  replay = source;
  if (source) player.playReplay(source.description);
  else player.playLive(getPlayableStream(state));
  getElement('replay-bar').hidden = getElement('back-to-live').hidden = player.live;
  getElement('live-controls').hidden = !player.live;
  renderOverlay();
  updateHistory();
}

const showLive = () => showReplay(null);

function selectAngle(name) {
  const previous = replay;
  const angle = previous.clip.moment.angles.find((other) => other.name === name);
  if (!angle || name === previous.video.name) return;
  replay = ReplaySource.fromClip(previous.clip, angle);
  previous.cancelDownload(replay);
  player.changeAngle(replay.description, (positionMs) => convertPositionMs(positionMs, previous.video, angle));
  renderOverlay();
}

/** Returns whether the phone's own copy has replaced a cut that does not arrive. */
function playOwnCopy() {
  const replaced = replay?.switchToOwnCopy();
  if (replaced) player.playReplay(replay.description);
  return replaced;
}

/** Ends the replay if the venue no longer allows it, or else if there is a defaultReason. A moment continues in another angle. */
async function checkReplay(defaultReason) {
  const checked = replay;
  const endReason = await checked?.refreshStatus().catch(() => null);
  const otherAngles = endReason && (await checked.fetchOtherAngles().catch(() => null));
  const reason = endReason ?? defaultReason;
  if (!reason || !checked || checked !== replay) return;
  showToast(reason);
  if (!otherAngles) {
    showLive();
    return;
  }
  checked.clip = otherAngles;
  selectAngle(selectFirstVideo(otherAngles).name);
  getElement('held-picture').hidden = true; // It shows the stopped camera.
}

function getLiveNotice() {
  const camera = findSubscribed(state);
  if (state?.failure) return FAILURE_NOTICES[state.failure];
  if (camera?.stopped && state.streams.length > 1 && state.streams.every(({ stopped }) => stopped)) return translate('The venue has stopped all cameras.');
  if (camera?.stopped) return translate('The venue has stopped this camera.');
  if (player.hasPicture() && player.getStalledMs() < STALL_NOTICE_MS) return '';
  if (!connected) return translate('Connecting…');
  if (state.unplayable) return translate('This stream is not playable video.');
  if (listCameras(state).length === 0) return state.streams.length === 0 ? translate('No camera is live yet.') : translate('No camera is live.');
  return camera ? translate('Waiting for {title}…', camera) : translate('Choose a camera.');
}

function renderOverlay() {
  const replayNotice = player.hasPicture() && player.getWaitingMs() < LOADING_NOTICE_MS ? '' : (FAILURE_NOTICES[state?.failure] ?? translate('Loading the replay…'));
  const notice = player.live ? getLiveNotice() : replayNotice;
  setText('notice', notice);
  setText('mode', player.live ? translate('Live') : translate('Replay'));
  getElement('mode').hidden = player.live && notice !== '';
  getElement('mode').classList.toggle('replaying', !player.live);
  setText('quality', player.live && !notice ? (QUALITY_LABELS[state.outcome] ?? '') : '');
  setText('replay-title', replay?.title ?? '');
  renderAngles(replay, selectAngle);
  momentOffer.renderOffer(replay, player.hasPicture(), video.ended);
  getElement('slow-motion').setAttribute('aria-pressed', video.playbackRate === SLOW_MOTION_RATE);
  getElement('last-ten').disabled = !player.live || !player.hasPicture() || Boolean(state?.failure);
}

async function selectCamera(stream) {
  chosenStream = stream;
  await queueRefresh();
  if (!player.live) showLive();
}

/** Returns the phone's state, after any corrections that it needs. Rejects if one fails. */
async function fetchState() {
  const latest = await callApi('GET', `state?behind_ms=${player.getBehindMs()}`);
  // A restarted phone has the app's defaults instead of the fan's limits and camera.
  const restarted = latest.started_at_ms !== state?.started_at_ms;
  if (restarted) await restoreLimits();
  const changedByAnotherClient = !restarted && latest.stream !== state.stream;
  if (state === null || changedByAnotherClient) chosenStream = latest.stream;
  const stream = selectStream(latest, chosenStream);
  if (stream !== latest.stream) await callApi('PUT', 'subscription', { stream });
  return { ...latest, stream };
}

async function refreshState() {
  const latest = await fetchState();
  const previous = state;
  state = latest;
  connected = true;
  const restarted = state.started_at_ms !== previous?.started_at_ms;
  const switched = getPlayableStream(state) !== getPlayableStream(previous);
  // After a revocation, a missed key or the end of a match, the player must not keep its buffer.
  const videoDiscarded = !restarted && state.video_epoch !== previous.video_epoch;
  if (videoDiscarded && !player.live) showToast(FAILURE_NOTICES[state.failure] ?? UNAVAILABLE_REASON);
  if (restarted || videoDiscarded || (player.live && switched)) showLive();
  const watched = findSubscribed(previous);
  if (switched && player.live && watched?.name === chosenStream && state.stream !== chosenStream) {
    const stopped = state.streams.some((camera) => camera.name === chosenStream && camera.stopped);
    showToast(stopped ? translate('The venue has stopped “{title}”.', watched) : translate('“{title}” has ended.', watched));
  }
  setText('role', state.failure ? translate('No access') : state.head ? translate('Relaying for your block') : translate('Phone-to-phone'));
  getElement('open-share').disabled = !state.sharing_available || state.failure !== null;
  getElement('leave').hidden = !state.leave_available;
  renderCameras(state, selectCamera);
  renderFeedState(state.streams);
  await checkReplay();
  momentOffer.updateClips(await replayList.updateRows(state));
}

function queueRefresh() {
  lastRefresh = lastRefresh.then(refreshState).catch((error) => {
    console.warn('State request failed', error);
    connected = false;
  });
  return lastRefresh;
}

async function pollState() {
  await queueRefresh();
  setTimeout(pollState, POLL_INTERVAL_MS);
}

video.onvolumechange = () => getElement('sound').setAttribute('aria-pressed', !video.muted);
getElement('sound').onclick = () => (video.muted = !video.muted);
initialiseCaptions(video, getElement('captions'));
getElement('fullscreen').hidden = !document.fullscreenEnabled;
getElement('fullscreen').onclick = () =>
  document.fullscreenElement ? document.exitFullscreen() : getElement('stage').requestFullscreen();
getElement('back-to-live').onclick = showLive;
getElement('slow-motion').onclick = () => {
  video.playbackRate = video.playbackRate === SLOW_MOTION_RATE ? 1 : SLOW_MOTION_RATE;
  if (video.ended) player.restartReplay();
};
getElement('watch-again').onclick = () => player.restartReplay();
getElement('last-ten').onclick = () =>
  showReplay(ReplaySource.fromLastSeconds(state.stream, player.getBehindMs(), state.sharing_available));
addEventListener('popstate', handleHistoryChange);
addEventListener('pagehide', () => replay?.cancelDownload(null));
initialiseSharing();
initialiseSettings();
setInterval(() => {
  if (player.getWaitingMs() > CUT_TIMEOUT_MS) playOwnCopy();
  renderOverlay();
}, OVERLAY_INTERVAL_MS);
pollState();
