import { callApi, waitMs } from './common.js';
import { STATUS_TOO_MANY, STATUS_UNSUPPORTED } from './share-errors.js';

/** The origin's limits. A slow uplink gets small pieces, so that a lost connection wastes little. */
const MIN_PIECE_BYTES = 256 * 2 ** 10;
const MAX_PIECE_BYTES = 2 ** 20;
const FAST_PIECE_MS = 1000;
const CHECK_POLL_MS = 1000;
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 8000;

/** The proxy changes the replica after each 5xx, so this asks each of three whether it takes videos. */
const MAX_UNSUPPORTED_COUNT = 3;

/** After 404 and 409 the origin has fewer bytes than the page assumed, which a new start corrects. */
const isTransient = ({ status }) => status === undefined || status >= 500 || [404, 408, 409, STATUS_TOO_MANY].includes(status);

/**
 * Sends what the origin lacks of a recording, and resolves to the origin's description once that is
 * accepted, refused or deleted, or at once if it needs bytes and blob is null. Repeats failed requests until
 * signal aborts, and then rejects.
 *
 * onProgress gets each description, and onRetry each error.
 */
export async function transferRecording({ id, title, sizeBytes }, blob, { signal, onProgress, onRetry }) {
  let description = null;
  let pieceBytes = MIN_PIECE_BYTES;
  let retryDelayMs = MIN_RETRY_DELAY_MS;
  let unsupportedCount = 0;

  async function sendNextRequest() {
    if (description === null) return callApi('POST', 'origin/uploads/start', { key: id, title, size_bytes: sizeBytes }, signal);
    const path = `origin/uploads/${encodeURIComponent(description.name)}`;
    if (description.state === 'checking') return waitMs(CHECK_POLL_MS).then(() => callApi('GET', path, undefined, signal));
    const offset = description.stored_bytes;
    const startMs = performance.now();
    const next = await callApi('POST', `${path}/data?offset=${offset}`, blob.slice(offset, offset + pieceBytes), signal);
    pieceBytes = performance.now() - startMs < FAST_PIECE_MS ? Math.min(2 * pieceBytes, MAX_PIECE_BYTES) : Math.max(pieceBytes / 2, MIN_PIECE_BYTES);
    retryDelayMs = MIN_RETRY_DELAY_MS;
    return next;
  }

  while (description === null || description.state === 'checking' || (description.state === 'receiving' && blob !== null)) {
    try {
      description = await sendNextRequest();
      onProgress(description);
    } catch (error) {
      if (error.status === STATUS_UNSUPPORTED) unsupportedCount++;
      if (signal.aborted || !isTransient(error) || unsupportedCount === MAX_UNSUPPORTED_COUNT) throw error;
      onRetry(error);
      description = null;
      pieceBytes = MIN_PIECE_BYTES;
      // The random share keeps a crowd that lost one replica from returning at one instant.
      await waitMs(1000 * (error.retryAfterS ?? 0) + retryDelayMs * (0.5 + Math.random()), signal);
      retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }
  }
  return description;
}
