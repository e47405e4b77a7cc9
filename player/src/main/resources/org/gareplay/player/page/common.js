import { translate } from './translate.js';

const TOAST_DURATION_MS = 4000;
let toastTimer;

export const getElement = (id) => document.getElementById(id);

export const createFromTemplate = (id) => document.importNode(getElement(id).content.firstElementChild, true);

/** Ends early if the optional signal aborts. */
export const waitMs = (durationMs, signal) =>
  new Promise((resolve) => {
    setTimeout(resolve, durationMs);
    signal?.addEventListener('abort', resolve);
  });

/** Returns a function that runs its tasks one at a time, in order. */
function createQueue() {
  let tail = Promise.resolve();
  return (task) => {
    const result = tail.then(task);
    tail = result.catch(() => {});
    return result;
  };
}

// Browsers open six connections per host, and a request to a stalled origin holds one for 30 s.
// These queues, an upload and a feed together leave two for the video and the phone's state.
export const enqueueCut = createQueue();
export const enqueueOriginRead = createQueue();

const hideToast = () => getElement('toast').togglePopover(false);

/** The popover that opens last covers all else, even an element in full screen. */
export function showToast(message) {
  const toast = getElement('toast');
  hideToast();
  toast.textContent = message;
  toast.showPopover();
  clearTimeout(toastTimer);
  toastTimer = setTimeout(hideToast, TOAST_DURATION_MS);
}

/** Removes the notice about subject, and its toast. */
export function removeNotice(subject) {
  const notice = [...getElement('notices').children].find(({ dataset }) => dataset.subject === subject);
  if (notice?.querySelector('p').textContent === getElement('toast').textContent) hideToast();
  notice?.remove();
}

/** Fills an element with a button for each { name, title }. A tap calls onSelect with the name. */
export function renderChoices(id, choices, selectedName, onSelect) {
  const container = getElement(id);
  const key = JSON.stringify(choices.map(({ name, title }) => [name, title]));
  if (container.dataset.key !== key) {
    container.dataset.key = key;
    const createButton = ({ name, title }) =>
      Object.assign(document.createElement('button'), { className: 'chip', textContent: title, onclick: () => onSelect(name) });
    container.replaceChildren(...choices.map(createButton));
  }
  choices.forEach(({ name }, index) => container.children[index].setAttribute('aria-pressed', name === selectedName));
}

/**
 * Adds a message that stays until the fan dismisses it or a newer one has the same subject, and
 * announces it wherever the page is.
 */
export function showNotice(message, subject = message, onDismiss = () => {}) {
  removeNotice(subject);
  const notice = createFromTemplate('notice-template');
  notice.dataset.subject = subject;
  notice.querySelector('p').textContent = message;
  notice.querySelector('button').onclick = () => {
    notice.remove();
    onDismiss();
  };
  getElement('notices').append(notice);
  showToast(message);
}

/** Returns the message of an error response, with the wait that its Retry-After header gives. */
function describeError(body, retryAfterS) {
  return retryAfterS && body?.error ? translate('{reason}. Try again in {seconds} s.', { reason: body.error, seconds: retryAfterS }) : body?.error;
}

/** Returns whether a change that got this error response may still have taken effect. */
const isOutcomeUnknown = (status, retryAfterS) => status === 502 || (status === 503 && !retryAfterS);

/** Sets an element's text and hides it if empty. An unchanged live region is not announced again. */
export function setText(id, text) {
  const element = getElement(id);
  element.hidden = !text;
  if (element.textContent !== text) element.textContent = text;
}

/** Sends a Blob as it is and any other body as JSON. Rejects with the server's error message. */
export async function callApi(method, path, body, signal) {
  const response = await fetch(`/api/${path}`, {
    method,
    signal,
    body: body instanceof Blob ? body : JSON.stringify(body),
  });
  const result = await response.json().catch(() => ({}));
  if (response.ok) return result;
  const { status, headers } = response;
  const retryAfterS = headers.get('Retry-After');
  const message = describeError(result, retryAfterS) ?? `HTTP status ${status}`;
  throw Object.assign(new Error(message), { status, retryAfterS, refused: !isOutcomeUnknown(status, retryAfterS) });
}
