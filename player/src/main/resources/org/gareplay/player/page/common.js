const TOAST_DURATION_MS = 4000;
let toastTimer;

export const getElement = (id) => document.getElementById(id);

export function showToast(message) {
  const toast = getElement('toast');
  toast.textContent = message;
  toast.hidden = false;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (toast.hidden = true), TOAST_DURATION_MS);
}

/** Sets an element's text and hides it if empty. An unchanged live region is not announced again. */
export function setText(id, text) {
  const element = getElement(id);
  element.hidden = !text;
  if (element.textContent !== text) element.textContent = text;
}

/** Sends a Blob as it is and any other body as JSON. Rejects with the server's error message. */
export async function callApi(method, path, body) {
  const response = await fetch(`/api/${path}`, {
    method,
    body: body instanceof Blob ? body : JSON.stringify(body),
  });
  const result = await response.json().catch(() => ({}));
  if (!response.ok) throw new Error(result.error ?? `HTTP status ${response.status}`);
  return result;
}
