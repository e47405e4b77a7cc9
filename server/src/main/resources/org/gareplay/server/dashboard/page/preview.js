import { fetchObjectUrl } from './api.js';
import { getElement } from './elements.js';

const preview = getElement('preview');
const video = preview.querySelector('video');

/** Plays the clip at `path` in a dialog. `buttons` act on that clip, and close the dialog. */
export async function showPreview(path, description, buttons) {
  const url = await fetchObjectUrl(`${path}/preview`);
  // A slow download must not replace a preview that the operator has opened since.
  if (preview.open) {
    URL.revokeObjectURL(url);
    return;
  }
  URL.revokeObjectURL(video.src);
  video.src = url;
  getElement('preview-details').replaceChildren(description, ...buttons);
  preview.showModal();
}

export const closePreview = () => preview.close();

getElement('close-preview').addEventListener('click', closePreview);
preview.addEventListener('close', () => video.pause());
