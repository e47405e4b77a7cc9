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

function showToast(message) {
  const toast = Object.assign(getElement('toast'), { textContent: message, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (toast.hidden = true), TOAST_DURATION_MS);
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
