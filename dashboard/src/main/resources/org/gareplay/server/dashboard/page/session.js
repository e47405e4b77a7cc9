import { fetchJson } from './api.js';
import { getElement } from './elements.js';

/** Each role includes the rights of those before it. */
const ROLES = ['viewer', 'moderator', 'editor', 'admin'];
let currentRole;

export const hasRole = (role) => ROLES.indexOf(currentRole) >= ROLES.indexOf(role);

/** Hides `element` from operators below `role`. The origin refuses their requests anyway. */
export function restrictToRole(role, element) {
  element.dataset.role = role;
  return element;
}

export const fetchSession = () => fetchJson('session');

export function showSession({ name, role }) {
  currentRole = role;
  document.body.dataset.roles = ROLES.filter(hasRole).join(' ');
  getElement('operator').textContent = `${name} · ${role}`;
}
