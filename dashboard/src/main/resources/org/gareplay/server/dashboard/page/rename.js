import { sendRequest } from './api.js';
import { bindSubmission, createButton, getElement } from './elements.js';

const dialog = getElement('rename');
const input = getElement('new-title');
let targetPath;

/** Returns a button that edits the title of the stream or clip at `path`. */
export const createRenameButton = (path, title) =>
  createButton('Rename', () => {
    targetPath = path;
    input.value = title;
    dialog.showModal();
    input.select();
  });

// The dialog stays open until the origin accepts the title, so that a refused one is not lost.
bindSubmission(dialog.querySelector('form'), async () => {
  await sendRequest('PUT', `${targetPath}/title`, { title: input.value });
  dialog.close();
});
getElement('close-rename').addEventListener('click', () => dialog.close());
