const TOKEN_KEY = 'gareplay-admin-token';
const TIMEOUT_MS = 40000;

export class UnauthorizedError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(token.trim()));

/** Sends `body` as JSON. Rejects with the server's error message. */
export async function sendRequest(method, path, body) {
  const response = await fetch(`api/${path}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response;
  const { error = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
  throw response.status === 401 ? new UnauthorizedError(error) : new Error(error);
}

export const fetchJson = async (path) => (await sendRequest('GET', path)).json();
export const fetchObjectUrl = async (path) => URL.createObjectURL(await (await sendRequest('GET', path)).blob());
