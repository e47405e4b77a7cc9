const TOKEN_KEY = 'gareplay-token';

/** The dashboard's server waits up to 30 s for the origin. */
const ACTION_TIMEOUT_MS = 40000;

/** A poll that takes longer leaves figures on the page that are no longer current. */
const POLL_TIMEOUT_MS = 3000;

export class UnauthorizedError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(token.trim()));
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Sends `body` as JSON. Rejects with the server's error message. */
export async function sendRequest(method, path, body, timeoutMs = ACTION_TIMEOUT_MS) {
  const response = await fetch(`api/${path}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((error) => {
    throw error.name === 'TimeoutError' ? new Error(`no answer within ${timeoutMs / 1000} s`) : error;
  });
  if (response.ok) return response;
  const { error = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
  throw response.status === 401 ? new UnauthorizedError(error) : new Error(error);
}

export const fetchJson = async (path) => (await sendRequest('GET', path, undefined, POLL_TIMEOUT_MS)).json();

let latestDownload = Promise.resolve();

/** Downloads one file at a time: six that wait for a stalled origin would leave the polls no connection. */
export function fetchObjectUrl(path) {
  const download = latestDownload.then(async () => URL.createObjectURL(await (await sendRequest('GET', path)).blob()));
  latestDownload = download.catch(() => {});
  return download;
}
