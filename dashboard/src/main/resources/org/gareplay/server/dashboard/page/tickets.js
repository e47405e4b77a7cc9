import { sendRequest } from './api.js';
import { bindSubmission, getElement } from './elements.js';

const RESULT_MESSAGES = {
  revoked: 'The ticket is revoked. If a phone holds it, that phone stops playing within a minute.',
  already_revoked: 'Already revoked. Nothing has changed.',
  ambiguous: 'Several seats can have this name. Add the stand, tier, section or block. Nothing was revoked.',
};

async function revokeTicket(form, description, request, invalidMessage) {
  if (!confirm(`Revoke ${description}?`)) return undefined;
  const [result] = (await (await sendRequest('POST', 'origin/tickets/revoke', request)).json()).results;
  if (result.endsWith('revoked')) form.reset();
  return result === 'invalid' ? `${invalidMessage} Nothing was revoked.` : RESULT_MESSAGES[result];
}

bindSubmission(getElement('revoke-seat'), (form) => {
  const fields = [...new FormData(form)].filter(([, value]) => value.trim());
  const description = `the ticket of ${fields.map((field) => field.join(' ')).join(', ')}`;
  return revokeTicket(form, description, { seats: [Object.fromEntries(fields)] }, 'No ticket is known for this seat.');
});
bindSubmission(getElement('revoke-token'), (form) => revokeTicket(form, 'this ticket', { tokens: [form.elements.token.value] }, 'This is not a ticket of this match.'));
