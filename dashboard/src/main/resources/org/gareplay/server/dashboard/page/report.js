import { fetchObjectUrl } from './api.js';
import { bindAction, getElement } from './elements.js';

/** The browser has read the file long before this. */
const URL_LIFETIME_MS = 60000;

async function downloadReport(fileName) {
  const url = await fetchObjectUrl(fileName);
  Object.assign(document.createElement('a'), { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), URL_LIFETIME_MS);
}

for (const button of getElement('match-report').querySelectorAll('button')) {
  bindAction(button, () => downloadReport(`match-report.${button.dataset.format}`));
}
