import { isDeliberate } from './click-guard.js';

const TOAST_DURATION_MS = 5000;
let toastTimer;

export const getElement = (id) => document.getElementById(id);

/** String children become text nodes. */
export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

export const createDescription = (title, detail) =>
  createElement('span', 'description', createElement('b', '', title), createElement('small', '', detail));

export const formatLength = (durationMs) => `${Math.round(durationMs / 10) / 100} s`;

/** Plays `blob`, or nothing if it is null, and frees the previous one. */
export function setVideoSource(video, blob, fragment = '') {
  URL.revokeObjectURL(video.src.split('#')[0]);
  if (blob) video.src = URL.createObjectURL(blob) + fragment;
  else video.removeAttribute('src');
  video.load();
}

/** Resolves at the next event of `type`. Rejects if the video fails or `signal` aborts. */
export async function waitForEvent(video, type, signal) {
  signal.throwIfAborted();
  const listeners = new AbortController();
  await new Promise((resolve, reject) => {
    video.addEventListener(type, resolve, { signal: listeners.signal });
    video.addEventListener('error', () => reject(new Error('this browser cannot play the video')), { signal: listeners.signal });
    signal.addEventListener('abort', () => reject(signal.reason), { signal: listeners.signal });
  }).finally(() => listeners.abort());
}

function showToast(message) {
  const toast = Object.assign(getElement('toast'), { textContent: message });
  // The popover that was shown last lies on top, also of an open dialog.
  toast.hidePopover();
  toast.showPopover();
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => toast.hidePopover(), TOAST_DURATION_MS);
}

/** Runs `action` on a click, and shows its error or the string that it returns. */
export function bindAction(button, action) {
  button.addEventListener('click', async (event) => {
    if (!isDeliberate(event)) return;
    button.disabled = true;
    try {
      const result = await action();
      if (typeof result === 'string') showToast(result);
    } catch (error) {
      showToast(error.message);
    }
    button.disabled = false;
    document.dispatchEvent(new Event('refresh'));
  });
  return button;
}

/** Runs `action` with the form when its first button, or Enter, submits valid fields. */
export function bindSubmission(form, action) {
  const button = form.querySelector('button');
  button.addEventListener('click', (event) => event.preventDefault());
  bindAction(button, () => form.reportValidity() && action(form));
}

export const createButton = (label, action, className = '') => bindAction(createElement('button', className, label), action);

/** Shows one element per item. Unchanged items keep their elements, and so their focus. */
export function updateList(list, items, createItem) {
  const keys = items.map((item) => JSON.stringify(item));
  const existing = new Map([...list.children].map((child) => [child.dataset.key, child]));
  existing.forEach((child, key) => keys.includes(key) || child.remove());
  keys.forEach((key, index) => {
    const child = existing.get(key) ?? createItem(items[index]);
    child.dataset.key = key;
    if (list.children[index] !== child) list.insertBefore(child, list.children[index] ?? null);
  });
}
