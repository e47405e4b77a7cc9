import { callApi, getElement } from './common.js';

const LIMITS_KEY = 'gareplay.limits.v1';
const THUMBNAILS_KEY = 'gareplay.all-thumbnails.v1';
const BYTES_PER_MB = 1e6;

const headDuty = getElement('head-duty');
const minBattery = getElement('min-battery');
const maxData = getElement('max-data');
const allThumbnails = getElement('all-thumbnails');

let lastRequest = Promise.resolve();

/** The line keeps its height while empty, or Close would move between touch and release. */
const showStatus = (text) => (getElement('settings-status').textContent = text);

/** Sends one request at a time, because concurrent requests could apply older limits last. */
function sendLimits(limits) {
  lastRequest = Promise.allSettled([lastRequest]).then(() => callApi('PUT', 'settings', limits));
  return lastRequest;
}

async function saveLimits() {
  showStatus('');
  if (!minBattery.reportValidity() || !maxData.reportValidity()) return;
  const limits = {
    head_duty_allowed: headDuty.checked,
    min_battery_level: minBattery.valueAsNumber / 100,
    max_mobile_bytes: maxData.value ? Math.round(maxData.valueAsNumber * BYTES_PER_MB) : null,
  };
  try {
    // Stored first, so that a phone that restarts during the request still receives the limits.
    localStorage.setItem(LIMITS_KEY, JSON.stringify(limits));
    await sendLimits(limits);
    showStatus('Saved');
  } catch (error) {
    showStatus(`Not applied: ${error.message}`);
  }
}

async function openSettings() {
  const { settings } = await callApi('GET', 'state');
  headDuty.checked = settings.head_duty_allowed;
  minBattery.value = Math.round(settings.min_battery_level * 100);
  maxData.value = settings.max_mobile_bytes === null ? '' : settings.max_mobile_bytes / BYTES_PER_MB;
  showStatus('');
  getElement('settings').showModal();
}

/** Applies the fan's saved limits, which a restarted phone process has lost. */
export async function restoreLimits() {
  const saved = localStorage.getItem(LIMITS_KEY);
  if (saved) await sendLimits(JSON.parse(saved));
}

export function initialiseSettings() {
  getElement('open-settings').onclick = openSettings;
  headDuty.onchange = minBattery.onchange = maxData.onchange = saveLimits;
  allThumbnails.checked = localStorage.getItem(THUMBNAILS_KEY) === 'true';
  allThumbnails.onchange = () => localStorage.setItem(THUMBNAILS_KEY, allThumbnails.checked);
}
