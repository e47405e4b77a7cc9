import { callApi, getElement, removeNotice, showNotice, showToast } from './common.js';
import { translate } from './translate.js';

const LIMITS_KEY = 'gareplay.limits.v1';
const THUMBNAILS_KEY = 'gareplay.all-thumbnails.v1';
const BYTES_PER_MB = 1e6;
const NOTICE_SUBJECT = 'settings';

const dialog = getElement('settings');
const headDuty = getElement('head-duty');
const minBattery = getElement('min-battery');
const maxData = getElement('max-data');
const allThumbnails = getElement('all-thumbnails');

/** The limits that the open dialog has last sent, and those that the phone has last confirmed. */
let limits;
let confirmedLimits;
/** Whether the fan has typed since the last save began. */
let edited = false;
let lastRequest = Promise.resolve();

const storeLimits = (values) => localStorage.setItem(LIMITS_KEY, JSON.stringify(values));
const showStatus = (text) => (getElement('settings-status').textContent = text);

/** Returns the rule that the first invalid field breaks. */
const findBrokenRule = () => [minBattery, maxData].find(({ validity }) => !validity.valid)?.dataset.rule;

/** Sends one request at a time, because concurrent requests could apply older limits last. */
function sendLimits(body) {
  lastRequest = Promise.allSettled([lastRequest]).then(() => callApi('PUT', 'settings', body));
  return lastRequest;
}

/** Saves the valid fields. An invalid one keeps its previous value. */
async function saveLimits() {
  limits = { ...limits, head_duty_allowed: headDuty.checked };
  if (minBattery.validity.valid) limits.min_battery_level = minBattery.valueAsNumber / 100;
  if (maxData.validity.valid) {
    limits.max_mobile_bytes = maxData.value ? Math.round(maxData.valueAsNumber * BYTES_PER_MB) : null;
  }
  const sent = limits;
  edited = false;
  showStatus('');
  try {
    // Stored first, so that a page that closes during the request does not restore older limits.
    storeLimits(sent);
    await sendLimits(sent);
    confirmedLimits = sent;
    const rule = findBrokenRule();
    if (!rule) removeNotice(NOTICE_SUBJECT);
    if (!edited && sent === limits) showStatus(rule ? translate('Not saved: {rule}', { rule }) : translate('Saved'));
  } catch (error) {
    if (sent !== limits) return; // A later save includes these values.
    limits = confirmedLimits;
    headDuty.checked = limits.head_duty_allowed;
    showStatus(translate('Not applied: {reason}', { reason: error.message }));
    if (!dialog.open) showNotice(translate('Your settings were not applied: {reason}', { reason: error.message }), NOTICE_SUBJECT);
    storeLimits(limits);
  }
}

async function openSettings() {
  await Promise.allSettled([lastRequest]);
  limits = confirmedLimits = (await callApi('GET', 'state')).settings;
  headDuty.checked = limits.head_duty_allowed;
  minBattery.value = Math.round(limits.min_battery_level * 100);
  maxData.value = limits.max_mobile_bytes === null ? '' : limits.max_mobile_bytes / BYTES_PER_MB;
  showStatus('');
  dialog.showModal();
}

function reportInvalidField() {
  const rule = findBrokenRule();
  if (rule) showNotice(translate('Not saved: {rule}', { rule }), NOTICE_SUBJECT);
}

/** Applies the fan's saved limits, which a restarted phone process has lost. */
export async function restoreLimits() {
  const saved = localStorage.getItem(LIMITS_KEY);
  if (saved) await sendLimits(JSON.parse(saved));
}

export function initialiseSettings() {
  getElement('open-settings').onclick = () =>
    openSettings().catch(() => showToast(translate('Settings are not available until the phone answers.')));
  // The app closes the server, possibly before it answers.
  getElement('leave').onclick = () => callApi('POST', 'leave').catch(() => {});
  dialog.onclose = reportInvalidField;
  headDuty.onchange = minBattery.onchange = maxData.onchange = saveLimits;
  minBattery.oninput = maxData.oninput = () => {
    edited = true;
    showStatus('');
  };
  allThumbnails.checked = localStorage.getItem(THUMBNAILS_KEY) === 'true';
  allThumbnails.onchange = () => localStorage.setItem(THUMBNAILS_KEY, allThumbnails.checked);
}
