import { sendRequest } from './api.js';
import { bindSubmission, getElement } from './elements.js';
import { getStreamTitle } from './stream-titles.js';

export const formatAngleCount = ({ angles }) => `${angles.length} ${angles.length === 1 ? 'angle' : 'angles'}`;

bindSubmission(getElement('cut-moment'), async ({ elements }) => {
  const request = { title: elements.title.value, before_s: elements.before.valueAsNumber, after_s: elements.after.valueAsNumber };
  const { moment } = await (await sendRequest('POST', 'origin/moments', request)).json();
  // The operator may have typed the next moment's title meanwhile.
  if (elements.title.value === request.title) elements.title.value = '';
  const omitted = moment.omitted_streams.length > 0 ? ` No video from ${moment.omitted_streams.map(getStreamTitle).join(', ')}.` : '';
  return `The moment is published with ${formatAngleCount(moment)}.${omitted}`;
});
