import { sendRequest } from './api.js';
import { bindSubmission, getElement } from './elements.js';

const RESULT_MESSAGES = {
  revoked: 'The ticket is revoked. If a phone holds it, that phone stops playing within a minute.',
  already_revoked: 'Already revoked. Nothing has changed.',
  invalid: 'This is not a ticket of this match. Nothing was revoked.',
};

async function revokeTicket(form, description, request) {
  if (!confirm(`Revoke ${description}?`)) return undefined;
  const [result] = (await (await sendRequest('POST', 'origin/tickets/revoke', request)).json()).results;
  if (result !== 'invalid') form.reset();
  return RESULT_MESSAGES[result];
}

bindSubmission(getElement('revoke-seat'), (form) => {
  const { block, row, seat } = Object.fromEntries(new FormData(form));
  return revokeTicket(form, `the ticket of block ${block}, row ${row}, seat ${seat}`, { seats: [{ block: Number(block), row: row.trim(), seat: Number(seat) }] });
});
bindSubmission(getElement('revoke-token'), (form) => revokeTicket(form, 'this ticket', { tokens: [form.elements.token.value] }));
