import { UnauthorizedError, deleteToken, fetchJson, hasToken, sendRequest, storeToken } from './api.js';
import { drawCapacity } from './capacity.js';
import { createCharts } from './charts.js';
import { renderGuarded } from './click-guard.js';
import { updatePendingClips, updatePublishedClips } from './clips.js';
import { bindAction, createDescription, createElement, getElement, updateList } from './elements.js';
import './moments.js';
import { updateOperators } from './operators.js';
import { describeCoverage, describeDegradation, formatShare, getOutcomeShare } from './outcomes.js';
import './report.js';
import { drawBlocks, drawSeats } from './seat-map.js';
import { fetchSession, showSession } from './session.js';
import { getStreamTitle, insertStreamTitles } from './stream-titles.js';
import { updateStreams } from './streams.js';
import './tickets.js';

const POLL_INTERVAL_MS = 1000;
const MAX_DETAILED_EDGE_COUNT = 6;
const HEALTH_BADGES = {
  HEALTHY: ['Healthy', 'full'],
  IDLE: ['Idle', 'neutral'],
  CONNECTING: ['Connecting', 'reduced'],
  DEGRADED: ['Degraded', 'key_only'],
  DOWN: ['Down', 'skipped'],
  UNKNOWN: ['No data', 'skipped'],
};
const STREAM_COLORS = { LIVE: 'full', STOPPED: 'neutral', ENDED: 'neutral', SILENT: 'skipped' };
const main = document.querySelector('main');
let venue;
let venueStartedAtMs;
let drawCharts;
let contentProblems = [];

const formatCount = (count) => count.toLocaleString('en');
const formatRate = (mbps) => (mbps >= 1000 ? `${(mbps / 1000).toFixed(1)} Gbit/s` : `${mbps.toFixed(mbps < 100 ? 1 : 0)} Mbit/s`);

function showFigures({ health, samples, blocks, emulation }) {
  const sample = samples.at(-1);
  const sumField = (field) => blocks.reduce((sum, block) => sum + block[field], 0);
  // The flooding baseline's edges report no blocks.
  const seats = emulation?.seats.filter((seat) => seat.online);
  Object.entries({
    'full-share': formatShare(getOutcomeShare(health.playback, 'full')),
    'outcome-detail': [...describeDegradation(health.playback), ...describeCoverage(health)].join(' · ') || 'Of all viewers, last 15 s',
    'played-bitrate': health.played_mbps === null ? '–' : formatRate(health.played_mbps),
    'motion-share': `${formatShare(getOutcomeShare(health.playback, 'full', 'reduced'))} moving video`,
    'phone-count': formatCount(seats?.length ?? sumField('phone_count')),
    'head-count': `Heads: ${formatCount(seats?.filter((seat) => seat.head).length ?? sumField('head_count'))}`,
    'tower-load': formatRate(sample.tower_mbps),
    'tower-capacity': health.tower_capacity_mbps === null ? 'No edge answers' : `Busiest sector: ${Math.round(100 * health.tower_load_share)} % of ${formatRate(health.tower_capacity_mbps)}`,
    'unicast-load': `Unicast would need ${formatRate(sample.unicast_mbps)}`,
    'airtime-demand': blocks.length === 0 ? '–' : `${Math.round(100 * sample.airtime_demand)} %`,
    channel: `Busiest block, ${venue.radio.width_mhz} MHz channel`,
  }).forEach(([id, text]) => (getElement(id).textContent = text));
}

function createStreamHealthRow({ title, state, viewer_count: viewerCount, playback, played_mbps: playedMbps }) {
  const details = [`${formatCount(viewerCount)} ${viewerCount === 1 ? 'viewer' : 'viewers'}`];
  if (playedMbps !== null) details.push(formatRate(playedMbps), `${formatShare(getOutcomeShare(playback, 'full'))} full`, ...describeDegradation(playback));
  const badge = createElement('span', `badge ${STREAM_COLORS[state]}`, state.toLowerCase());
  return createElement('li', 'card row', createDescription(title, details.join(' · ')), badge);
}

function createOriginRow({ id, report, error }) {
  const detail = report
    ? `${formatCount(report.segment_count)} segments · fsync ${(report.replica.last_sync_us / 1000).toFixed(1)} ms · ${(report.replica.free_bytes / 1e9).toFixed(0)} GB free`
    : error;
  const badge = report
    ? createElement('span', `badge ${report.problem ? 'key_only' : 'full'}`, report.replica.role.toLowerCase().replaceAll('_', ' '))
    : createElement('span', 'badge skipped', 'down');
  return createElement('li', 'row', createDescription(`Replica ${id}`, detail), badge);
}

function showServers({ origins, edges, emulation }) {
  updateList(getElement('origins'), origins, createOriginRow);
  const keyIndexes = origins.flatMap((origin) => origin.report?.key_index ?? []);
  getElement('signing-key').textContent = `Signing key ${keyIndexes.length > 0 ? Math.max(...keyIndexes) : 'unknown'}`;
  updateList(getElement('edges'), edges, (edge) => {
    const phones = emulation?.flooding ? '' : `${formatCount(edge.phone_count)} phones · `;
    const title = `Edge ${edge.id} · ${edge.serving ? phones + formatRate(edge.tower_mbps) : 'not serving'}`;
    const label = edges.length <= MAX_DETAILED_EDGE_COUNT ? title : String(edge.id);
    return Object.assign(createElement('span', `badge ${edge.serving ? 'full' : 'skipped'}`, label), { title });
  });
}

function showHealth(state, problems, outages, notices = []) {
  const rows = problems.map((text) => ({ text, className: outages.includes(text) ? 'skipped' : 'key_only' }));
  rows.push(...notices.map((text) => ({ text, className: 'neutral' })));
  updateList(getElement('problems'), rows.map((row) => ({ ...row, text: insertStreamTitles(row.text) })), ({ text, className }) => createElement('li', className, text));
  const [textContent, color] = HEALTH_BADGES[state];
  Object.assign(getElement('health'), { className: `badge ${color}`, textContent });
}

function showEmulation(emulation) {
  getElement('emulation').hidden = false;
  getElement('protocol').textContent = emulation.flooding ? 'Switch to GaReplay' : 'Switch to flooding';
  getElement('protocol').classList.toggle('primary', emulation.flooding);
  getElement('protocol').dataset.action = emulation.flooding ? 'use_gareplay' : 'use_flooding';
  drawSeats(emulation.seats);
}

function setSignedIn(signedIn) {
  main.hidden = getElement('session').hidden = !signedIn;
  getElement('sign-in').hidden = signedIn;
  if (!signedIn) document.querySelectorAll('dialog').forEach((dialog) => dialog.close());
  getElement('sign-in-error').textContent = !signedIn && hasToken() ? 'The token is not valid.' : '';
}

function showState(state) {
  setSignedIn(true);
  main.classList.remove('stale');
  showFigures(state);
  const streams = state.health.streams.toSorted((first, second) => (first.state === 'ENDED') - (second.state === 'ENDED'));
  updateList(getElement('stream-health'), streams.map((stream) => ({ ...stream, title: getStreamTitle(stream.name) })), createStreamHealthRow);
  showServers(state);
  drawCharts ??= createCharts(state.emulation !== null);
  drawCharts(state.samples);
  drawCapacity(state.capacity);
  if (state.emulation) showEmulation(state.emulation);
  else drawBlocks(venue.blocks, state.blocks);
  const outages = [...(state.emulation?.failures ?? []), ...state.health.outages];
  const problems = [...new Set([...outages, ...state.health.problems, ...contentProblems])];
  // The server's assessment does not cover the emulator, or this page's own requests.
  showHealth(problems.length > 0 && state.health.state !== 'DOWN' ? 'DEGRADED' : state.health.state, problems, outages, state.health.notices);
}

function showFailure(error) {
  setSignedIn(!(error instanceof UnauthorizedError));
  main.classList.add('stale');
  document.querySelectorAll('.figures b, .figures span').forEach((figure) => (figure.textContent = '–'));
  ['stream-health', 'seat-map', 'origins', 'edges'].forEach((id) => getElement(id).replaceChildren());
  drawCapacity(null);
  const problems = [`no current data: ${error.message}`];
  showHealth('UNKNOWN', problems, problems);
}

async function updatePage() {
  try {
    const [state, session] = await Promise.all([fetchJson('state'), fetchSession()]);
    // A restarted server may have read another venue file.
    if (state.started_at_ms !== venueStartedAtMs) venue = await fetchJson('venue');
    venueStartedAtMs = state.started_at_ms;
    renderGuarded(() => {
      showSession(session);
      showState(state);
    });
  } catch (error) {
    renderGuarded(() => showFailure(error));
  }
}

/** Calls `update` once per interval, and sooner after an operator's action. */
async function pollForever(update) {
  let wakeUp;
  document.addEventListener('refresh', () => wakeUp());
  for (;;) {
    const delay = new Promise((resolve) => {
      wakeUp = resolve;
      setTimeout(resolve, POLL_INTERVAL_MS);
    });
    await update();
    await delay;
  }
}

// A URL fragment never reaches a server or its logs.
function readFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    storeToken(token);
    history.replaceState(null, '', location.pathname);
  }
}

readFragmentToken();
addEventListener('hashchange', readFragmentToken);
getElement('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  storeToken(getElement('token').value);
  document.dispatchEvent(new Event('refresh'));
});
getElement('sign-out').addEventListener('click', () => {
  deleteToken();
  location.reload();
});
bindAction(getElement('rotate-key'), async () => {
  if (!confirm('Replace the signing key? Phones follow without a gap.')) return undefined;
  await sendRequest('POST', 'origin/keys/rotate');
  return 'The signing key is rotated.';
});
for (const button of document.querySelectorAll('#emulation button')) {
  bindAction(button, async () => {
    const response = await sendRequest('POST', `emulation/${button.dataset.action}`);
    return (await response.json()).result;
  });
}
pollForever(updatePage);
// A separate loop, so that a stalled origin does not stop the charts.
pollForever(async () => {
  contentProblems = await Promise.all([updateStreams(), updatePendingClips(), updatePublishedClips(), updateOperators()]).then(
    () => [],
    (error) => (error instanceof UnauthorizedError ? [] : [`streams and clips are not current: ${error.message}`]),
  );
});
