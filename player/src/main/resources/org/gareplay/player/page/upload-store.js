const UPLOADS_KEY = 'gareplay.pending-uploads.v1';
const BLOB_STORE = 'recordings';

/**
 * Returns the fan's uploads, oldest first. Each has an id, a title and a state: preparing, sending,
 * pending, published, withdrawn or deleting, or closed while only its decision is left. It has a name once the
 * origin has answered, and a decision until the fan dismisses that.
 */
export const readUploads = () =>
  JSON.parse(localStorage.getItem(UPLOADS_KEY) ?? '[]').map((upload) => ({ state: inferState(upload), ...upload }));

/** Earlier releases stored no state. */
const inferState = ({ name, decision }) => (decision && 'closed') ?? (name && 'pending') ?? 'preparing';

const writeUploads = (uploads) => localStorage.setItem(UPLOADS_KEY, JSON.stringify(uploads));

export const findUpload = (id) => readUploads().find((upload) => upload.id === id);

export const putUpload = (upload) => writeUploads([...readUploads().filter(({ id }) => id !== upload.id), upload]);

export const updateUpload = (id, fields) => writeUploads(readUploads().map((upload) => (upload.id === id ? { ...upload, ...fields } : upload)));

export const removeUpload = (id) => writeUploads(readUploads().filter((upload) => upload.id !== id));

/** Resolves to the request's result, or to null: without storage, only a reload loses the transfer. */
function runTransaction(createRequest) {
  return new Promise((resolve) => {
    const opening = indexedDB.open('gareplay.uploads');
    opening.onupgradeneeded = () => opening.result.createObjectStore(BLOB_STORE);
    opening.onerror = () => resolve(null);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(BLOB_STORE, 'readwrite');
      const request = createRequest(transaction.objectStore(BLOB_STORE));
      transaction.oncomplete = () => resolve(request.result ?? null);
      transaction.onabort = () => resolve(null);
      opening.result.close();
    };
  });
}

const getOriginalKey = (id) => `${id}.original`;

export const saveOriginal = (id, file) => runTransaction((store) => store.put(file, getOriginalKey(id)));

export const loadOriginal = (id) => runTransaction((store) => store.get(getOriginalKey(id)));

export const loadBlob = (id) => runTransaction((store) => store.get(id));

/** Stores the bytes to send and resolves to them, or to those that another tab has stored first. */
export async function saveBlob(id, blob) {
  await runTransaction((store) => {
    store.delete(getOriginalKey(id));
    return store.add(blob, id);
  });
  return (await loadBlob(id)) ?? blob;
}

export const deleteBlobs = (id) => Promise.all([id, getOriginalKey(id)].map((key) => runTransaction((store) => store.delete(key))));
