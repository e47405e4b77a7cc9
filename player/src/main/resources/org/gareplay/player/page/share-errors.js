import { translate } from './translate.js';

export const STATUS_TOO_MANY = 429;
export const STATUS_FEED_ENDED = 410;
export const STATUS_UNSUPPORTED = 501;
export const STATUS_DISK_FULL = 507;

/** Returns why a request to the origin failed. Its own error text is meant for programmers. */
export function describeFailure({ status, retryAfterS }) {
  if (status === undefined) return translate('the app does not answer');
  if (status === 401) return translate('your ticket is no longer valid');
  if (status === STATUS_TOO_MANY) return translate('you can try again in {seconds} s', { seconds: retryAfterS ?? 60 });
  if (status === STATUS_UNSUPPORTED) return translate('this venue does not take videos from fans');
  if (status === 502 || status === 503) return translate('the venue is busy or cannot be reached');
  if (status === STATUS_DISK_FULL) return translate('the venue has no space left');
  return translate('something went wrong at the venue');
}

/** Returns why the origin's check has refused a recording. */
export function describeRefusal(error) {
  if (error.includes('longer than the limit')) return translate('it is longer than 64 seconds');
  if (error.includes('resolution')) return translate('its picture is larger than 4K');
  if (error.includes('truncated')) return translate('the end of the file is missing');
  if (/could not process|timeout|send it again/.test(error)) return translate('something went wrong at the venue');
  return translate('the file is damaged, or is not a video');
}

function describeEndCause(reason) {
  if (reason.includes('was stopped')) return translate('you stopped it');
  if (reason.includes('operator')) return translate('the venue ended it');
  if (reason.includes('not approved')) return translate('the venue did not approve it in time');
  if (reason.includes('reached the limit')) return translate('it reached the longest allowed length');
  if (reason.includes('another camera')) return translate('you started another one');
  if (/sent no video|connection/.test(reason)) return translate('your picture did not reach the venue');
  return translate('something went wrong at the venue');
}

/** Returns the notice for a live video whose fan has stopped it, and whose last slices were not sent. */
export function describeIncompleteStop() {
  return describeFeedEnd({ status: STATUS_FEED_ENDED, message: 'the camera was stopped; its last video was not saved' });
}

/** Returns the notice for a live video that has ended with this error. */
export function describeFeedEnd(error) {
  const ended = error.status === STATUS_FEED_ENDED;
  const reason = ended ? describeEndCause(error.message) : describeFailure(error);
  const sentences = [translate('Your live video ended: {reason}.', { reason })];
  if (ended && error.message.includes('not saved')) sentences.push(translate('A part of it was not saved.'));
  else if (ended && error.message.includes('may be missing')) sentences.push(translate('A part of it may not be saved.'));
  return sentences.join(' ');
}
