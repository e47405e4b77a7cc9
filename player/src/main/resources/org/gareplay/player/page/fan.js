import { callApi, getElement, setText, showToast } from './common.js';
import { Player } from './player.js';
import { ReplayList } from './replays.js';
import { initialiseSettings, restoreLimits } from './settings.js';
import { initialiseSharing, renderFeedState } from './share.js';

const POLL_INTERVAL_MS = 500;
const OVERLAY_INTERVAL_MS = 100;
const STALL_NOTICE_MS = 1000;
const SLOW_MOTION_RATE = 0.25;
const QUALITY_LABELS = {
  reduced: 'Lower quality',
  key_only: 'Weak signal: stills only',
  skipped: 'No signal: video skipped',
};
const FAILURE_NOTICES = {
  TICKET_REJECTED: 'The venue rejected your ticket.',
  TICKET_REVOKED: 'The venue revoked your ticket.',
  UNSUPPORTED_VERSION: 'This app does not match the venue’s version. Please update it.',
  WRONG_ORIGIN_KEY: 'This video is not signed with the venue’s key.',
};

const video = getElement('video');
const player = new Player(video, () => endReplay('This replay is not available right now.'));
const replayList = new ReplayList((clip) => showReplay(getClipPath(clip), clip.title || clip.name, clip));
let state = null;
let connected = false;
let currentClip = null;
let renderedCameras = null;
/** Whether the page itself is leaving the history entry of a replay. */
let leavingHistoryEntry = false;

const getClipPath = (clip) => `/clips/${encodeURIComponent(clip.name)}`;
const findSubscribed = (snapshot) => snapshot?.streams.find(({ name }) => name === snapshot.stream);
/** Returns the subscribed stream, or null if there is none or the venue has stopped it. */
const getPlayableStream = (snapshot) => (findSubscribed(snapshot)?.stopped ? null : (snapshot?.stream ?? null));

function renderMode() {
  setText('mode', player.live ? 'Live' : 'Replay');
  getElement('mode').classList.toggle('replaying', !player.live);
  getElement('replay-bar').hidden = getElement('back-to-live').hidden = player.live;
  getElement('cameras').hidden = getElement('live-controls').hidden = !player.live;
  getElement('slow-motion').setAttribute('aria-pressed', video.playbackRate === SLOW_MOTION_RATE);
  renderOverlay();
  updateHistory();
}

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

/** Cancels the download of the clip that the fan leaves, which would delay the next one. */
function selectClip(clip) {
  if (currentClip && currentClip.name !== clip?.name) {
    // The phone also cancels an idle download, so a failed request needs no retry.
    fetch(getClipPath(currentClip), { method: 'DELETE', keepalive: true }).catch(() => {});
  }
  currentClip = clip;
}

function showLive() {
  player.playLive(getPlayableStream(state));
  selectClip(null);
  renderMode();
}

function showReplay(directory, title, clip) {
  player.playReplay(directory);
  selectClip(clip);
  setText('replay-title', title);
  renderMode();
  getElement('player').scrollIntoView({ block: 'nearest' });
}

function endReplay(reason) {
  showToast(reason);
  showLive();
}

function getLiveNotice() {
  if (!connected) return 'Connecting…';
  if (findSubscribed(state)?.stopped) return 'The venue has stopped this camera.';
  if (player.hasPicture() && player.getStalledMs() < STALL_NOTICE_MS) return '';
  if (state.failure) return FAILURE_NOTICES[state.failure];
  if (state.unplayable) return 'This stream is not playable video.';
  if (state.streams.length === 0) return 'No camera is live yet.';
  return state.stream === null ? 'Choose a camera.' : `Waiting for ${state.stream}…`;
}

function renderOverlay() {
  const replayNotice = player.hasPicture() ? '' : 'Loading the replay…';
  const notice = player.live ? getLiveNotice() : replayNotice;
  setText('notice', notice);
  setText('quality', player.live && !notice ? (QUALITY_LABELS[state.outcome] ?? '') : '');
  getElement('last-ten').disabled = !player.live || !player.hasPicture();
}

function renderCameras() {
  const names = state.streams.filter(({ stopped }) => !stopped).map(({ name }) => name);
  const key = JSON.stringify([names, state.stream]);
  if (key === renderedCameras) return;
  renderedCameras = key;
  const buttons = names.map((name) => {
    const button = document.createElement('button');
    button.className = 'chip';
    button.textContent = name;
    button.setAttribute('aria-pressed', name === state.stream);
    button.onclick = () => selectCamera(name).catch((error) => showToast(error.message));
    return button;
  });
  getElement('cameras').replaceChildren(...buttons);
}

async function selectCamera(stream) {
  await callApi('PUT', 'subscription', { stream });
  await refreshState();
}

async function selectMainCamera() {
  const main = state.streams.find(({ stopped }) => !stopped);
  if (main) await selectCamera(main.name);
}

/** Replays from the phone's own buffer at once, and asks the origin to list the cut for everyone. */
async function replayLastSeconds() {
  const query = new URLSearchParams({ stream: state.stream, behind_ms: player.getBehindMs() });
  const directory = callApi('POST', `recent?${query}`).then(({ path }) => path);
  showReplay(directory, 'Last 10 seconds', null);
  if (!state.sharing_available) return;
  try {
    await callApi('POST', 'origin/clips', { stream: state.stream, last_seconds: 10 });
    showToast('Saved to Replays');
  } catch (error) {
    showToast(`Not saved to Replays: ${error.message}`);
  }
}

async function checkWithdrawal(clip) {
  const response = await fetch(`/api/clips/${encodeURIComponent(clip.name)}`);
  if (response.status === 404 && clip === currentClip) endReplay('The venue withdrew this replay.');
}

async function refreshState() {
  const latest = await callApi('GET', `state?behind_ms=${player.getBehindMs()}`);
  const previous = state;
  state = latest;
  const restarted = state.started_at_ms !== previous?.started_at_ms;
  const switched = getPlayableStream(state) !== getPlayableStream(previous);
  if (restarted || (player.live && switched)) showLive();
  setText('role', state.head ? 'Relaying for your block' : 'Phone-to-phone');
  getElement('open-share').disabled = !state.sharing_available;
  renderCameras();
  renderFeedState(state.streams);
  if (restarted) await restoreLimits();
  else if (state.stream === previous.stream && findSubscribed(previous) && !findSubscribed(state)) await selectMainCamera();
  if (currentClip && state.catalogue_version !== previous.catalogue_version) {
    await checkWithdrawal(currentClip);
  }
  await replayList.updateRows(state);
}

async function pollState() {
  try {
    await refreshState();
    connected = true;
  } catch (error) {
    console.warn('State request failed', error);
    connected = false;
  }
  setTimeout(pollState, POLL_INTERVAL_MS);
}

video.onended = showLive;
video.onvolumechange = () => getElement('sound').setAttribute('aria-pressed', !video.muted);
getElement('sound').onclick = () => (video.muted = !video.muted);
getElement('fullscreen').hidden = !document.fullscreenEnabled;
getElement('fullscreen').onclick = () =>
  document.fullscreenElement ? document.exitFullscreen() : getElement('player').requestFullscreen();
getElement('back-to-live').onclick = showLive;
getElement('slow-motion').onclick = () => {
  video.playbackRate = video.playbackRate === SLOW_MOTION_RATE ? 1 : SLOW_MOTION_RATE;
  renderMode();
};
getElement('watch-again').onclick = () => {
  video.currentTime = 0;
  video.play().catch(() => {}); // Rejected if the fan leaves the replay first.
};
addEventListener('popstate', handleHistoryChange);
addEventListener('pagehide', () => selectClip(null));
getElement('last-ten').onclick = replayLastSeconds;
initialiseSharing();
initialiseSettings();
setInterval(renderOverlay, OVERLAY_INTERVAL_MS);
pollState();
