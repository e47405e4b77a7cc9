import { callApi, getElement, setText, showToast } from './common.js';
import { Player } from './player.js';
import { ReplayList } from './replays.js';
import { initialiseSettings, restoreLimits } from './settings.js';
import { initialiseSharing } from './share.js';

const POLL_INTERVAL_MS = 500;
const OVERLAY_INTERVAL_MS = 100;
const OVERDUE_NOTICE_MS = 1000;
const QUALITY_LABELS = { key_only: 'Weak signal: stills only', skipped: 'No signal: video skipped' };
const FAILURE_NOTICES = {
  TICKET_REJECTED: 'The venue rejected your ticket.',
  WRONG_ORIGIN_KEY: 'This video is not signed with the venue’s key.',
};

const video = getElement('video');
const player = new Player(video, () => endReplay('This replay is not available right now.'));
const replayList = new ReplayList((clip) =>
  showReplay(`/clips/${encodeURIComponent(clip.name)}/index.m3u8`, clip.title || clip.name, clip),
);
let state = null;
let connected = false;
let currentClip = null;
let renderedCameras = null;

const isStopped = (snapshot) =>
  snapshot?.streams.some(({ name, stopped }) => stopped && name === snapshot.stream);

function renderMode() {
  setText('mode', player.live ? 'Live' : 'Replay');
  getElement('mode').classList.toggle('replaying', !player.live);
  getElement('replay-bar').hidden = player.live;
  getElement('cameras').hidden = getElement('live-controls').hidden = !player.live;
}

function showLive() {
  currentClip = null;
  player.playLive();
  renderMode();
}

function showReplay(url, title, clip) {
  currentClip = clip;
  player.playReplay(url);
  setText('replay-title', title);
  renderMode();
  getElement('player').scrollIntoView({ block: 'nearest' });
}

function endReplay(reason) {
  showToast(reason);
  showLive();
}

function getLiveNotice(segment) {
  if (!connected) return 'Connecting…';
  if (isStopped(state)) return 'The venue has stopped this camera.';
  if (segment?.stream === player.stream && player.getOverdueMs() < OVERDUE_NOTICE_MS) return '';
  if (state.failure) return FAILURE_NOTICES[state.failure];
  if (state.unplayable) return 'This stream is not playable video.';
  if (state.streams.length === 0) return 'No camera is live yet.';
  return player.stream === null ? 'Choose a camera.' : `Waiting for ${player.stream}…`;
}

function renderOverlay() {
  const segment = player.getCurrentSegment();
  const replayNotice = segment ? '' : 'Loading the replay…';
  const notice = player.live ? getLiveNotice(segment) : replayNotice;
  setText('notice', notice);
  setText('quality', notice ? '' : (QUALITY_LABELS[segment.outcome] ?? ''));
  getElement('last-ten').disabled = player.live && segment?.stream !== player.stream;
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

/** Replays from the phone's own buffer at once, and asks the origin to list the cut for everyone. */
async function replayLastSeconds() {
  showReplay('/live/recent.m3u8', 'Last 10 seconds', null);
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
  const latest = await callApi('GET', 'state');
  const previous = state;
  state = latest;
  const restarted = state.started_at_ms !== previous?.started_at_ms;
  // A slow response understates the offset, so the estimate falls only gradually.
  const offsetMs = state.now_ms - Date.now();
  const smoothedMs = restarted ? offsetMs : 0.9 * player.clockOffsetMs + 0.1 * offsetMs;
  player.clockOffsetMs = Math.max(offsetMs, smoothedMs);
  player.playoutDelayMs = state.playout_delay_ms;
  player.stream = state.stream;
  if (restarted || (player.live && isStopped(state) !== isStopped(previous))) showLive();
  setText('role', state.head ? 'Relaying for your block' : 'Phone-to-phone');
  getElement('open-share').disabled = !state.sharing_available;
  renderCameras();
  if (restarted) await restoreLimits();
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
getElement('last-ten').onclick = replayLastSeconds;
initialiseSharing();
initialiseSettings();
setInterval(renderOverlay, OVERLAY_INTERVAL_MS);
pollState();
