import { fetchJson, sendRequest } from './api.js';
import { renderGuarded } from './click-guard.js';
import { bindSubmission, createButton, createDescription, createElement, getElement, updateList } from './elements.js';
import { hasRole } from './session.js';

const AUDIT_PAGE_SIZE = 20;
const tokenDialog = getElement('new-token');

/** The `before` parameter of the audit entries that are shown; null for the newest page. */
let cursor = null;

const formatTime = (time) => new Date(time).toLocaleString();

function createOperatorRow({ name, role, created_at: createdAt, suspended }) {
  const path = `origin/operators/${encodeURIComponent(name)}`;
  const removeOperator = () => confirm(`Remove ${name}? The token stops working for good.`) && sendRequest('DELETE', path);
  const detail = `${role} · since ${formatTime(createdAt)}${suspended ? ' · suspended by a restore' : ''}`;
  const confirmButtons = suspended ? [createButton('Confirm', () => sendRequest('POST', `${path}/confirm`))] : [];
  return createElement('li', 'row', createDescription(name, detail), ...confirmButtons, createButton('Remove', removeOperator));
}

function createAuditRow(item) {
  if ('label' in item) return createElement('li', 'row', createButton(item.label, () => (cursor = item.before)));
  const summary = [item.action.replaceAll('_', ' '), item.target].filter(Boolean).join(' ');
  return createElement('li', 'row', createDescription(`${item.operator}: ${summary}`, [formatTime(item.at), item.detail].filter(Boolean).join(' · ')));
}

/** Reloads the accounts and one page of the audit log, if the operator may see them. */
export async function updateOperators() {
  if (!hasRole('admin')) return;
  const [{ operators }, page] = await Promise.all([
    fetchJson('origin/operators'),
    fetchJson(`origin/audit?limit=${AUDIT_PAGE_SIZE}${cursor === null ? '' : `&before=${cursor}`}`),
  ]);
  const items = page.entries;
  if (cursor !== null) items.unshift({ label: 'Latest changes', before: null });
  if (page.next_before != null) items.push({ label: 'Earlier changes', before: page.next_before });
  renderGuarded(() => {
    updateList(getElement('operators'), operators, createOperatorRow);
    updateList(getElement('audit'), items, createAuditRow);
  });
}

bindSubmission(getElement('add-operator'), async (form) => {
  const { name, token } = await (await sendRequest('POST', 'origin/operators', Object.fromEntries(new FormData(form)))).json();
  form.reset();
  getElement('new-token-label').textContent = `The token of ${name}. It is shown only once.`;
  getElement('new-token-value').value = token;
  tokenDialog.showModal();
  getElement('new-token-value').select();
});
getElement('close-new-token').addEventListener('click', () => tokenDialog.close());
tokenDialog.addEventListener('close', () => (getElement('new-token-value').value = ''));
