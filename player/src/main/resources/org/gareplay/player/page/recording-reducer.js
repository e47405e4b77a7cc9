/** The origin's top rendition is no larger. */
const MAX_LONG_SIDE_PIXELS = 1280;
const MAX_SHORT_SIDE_PIXELS = 720;
const BITRATES = { videoBitsPerSecond: 2_000_000, audioBitsPerSecond: 96_000 };
/** Below this, the smaller file would not repay the time and the quality. */
const MIN_SOURCE_BITS_PER_SECOND = 4_500_000;
/** A stopped recorder discards the pictures that its encoder has not finished. */
const ENCODER_DRAIN_MS = 200;
/** The result is decoded at this multiple of real time to count its pictures. */
const VERIFICATION_RATE = 8;
const MAX_DURATION_ERROR_S = 0.5;
const EVENT_TIMEOUT_MS = 5000;

/** Rejects on an error of the element, after the timeout, or once signal aborts. */
function waitForEvent(video, type, signal, timeoutMs = EVENT_TIMEOUT_MS) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    signal.addEventListener('abort', () => reject(signal.reason));
    video.addEventListener(type, resolve);
    video.addEventListener('error', () => reject(video.error));
    setTimeout(() => reject(new Error(`no ${type} event within ${timeoutMs} ms`)), timeoutMs);
  });
}

/** Runs action on a muted element that has loaded the first picture of blob. */
async function useVideo(blob, signal, action) {
  const video = Object.assign(document.createElement('video'), { muted: true, playsInline: true, preload: 'auto', src: URL.createObjectURL(blob) });
  try {
    await waitForEvent(video, 'loadeddata', signal);
    return await action(video);
  } finally {
    URL.revokeObjectURL(video.src);
    video.removeAttribute('src');
    video.load();
  }
}

/** Resolves to the number of pictures that the browser decoded, whether or not it presented them. */
async function playToEnd(video, durationS, signal) {
  await Promise.all([waitForEvent(video, 'ended', signal, 1000 * durationS + EVENT_TIMEOUT_MS), video.play()]);
  return video.getVideoPlaybackQuality().totalVideoFrames;
}

function createCanvas({ videoWidth, videoHeight }) {
  const scale = Math.min(1, MAX_LONG_SIDE_PIXELS / Math.max(videoWidth, videoHeight), MAX_SHORT_SIDE_PIXELS / Math.min(videoWidth, videoHeight));
  const scaleSide = (pixels) => 2 * Math.round((pixels * scale) / 2);
  return Object.assign(document.createElement('canvas'), { width: scaleSide(videoWidth), height: scaleSide(videoHeight) });
}

/** Plays the video once into a recorder, and resolves to { blob, frameCount }. Rejects unless each picture was drawn once. */
async function recordPlayback(video, audioTrack, signal, onProgress) {
  const canvas = createCanvas(video);
  const recorder = new MediaRecorder(new MediaStream([...canvas.captureStream().getTracks(), audioTrack]), BITRATES);
  const recorded = new Promise((resolve, reject) => Object.assign(recorder, { ondataavailable: ({ data }) => resolve(data), onerror: reject }));
  let drawnCount = 0;
  const drawFrame = () => {
    canvas.getContext('2d').drawImage(video, 0, 0, canvas.width, canvas.height);
    drawnCount++;
  };
  const drawFrames = (onSkip) =>
    video.requestVideoFrameCallback((nowMs, { mediaTime, presentedFrames }) => {
      if (presentedFrames > drawnCount + 1) return onSkip(new Error(`picture ${drawnCount + 1} was not drawn`));
      if (presentedFrames > drawnCount) drawFrame();
      onProgress(mediaTime / video.duration);
      return drawFrames(onSkip);
    });
  try {
    recorder.start();
    drawFrame();
    const frameCount = await Promise.race([playToEnd(video, video.duration, signal), new Promise((resolve, reject) => drawFrames(reject)), recorded]);
    await new Promise((resolve) => setTimeout(resolve, ENCODER_DRAIN_MS));
    if (drawnCount !== frameCount) throw new Error(`${drawnCount} of ${frameCount} pictures were drawn`);
  } finally {
    recorder.stop();
  }
  return { blob: await recorded, frameCount: drawnCount };
}

/** Returns whether result has the source's duration and pictures. A recorder drops pictures without an event. */
async function isComplete(result, durationS, frameCount, signal) {
  result.playbackRate = VERIFICATION_RATE;
  const recordedCount = await playToEnd(result, durationS, signal);
  // A recorder's file declares no duration until a player has reached its end.
  return recordedCount === frameCount && Math.abs(result.duration - durationS) < MAX_DURATION_ERROR_S;
}

async function reduceVideo(video, file, maxDurationS, signal, onProgress) {
  const durationS = video.duration;
  // A browser hides a sound track that it cannot decode, so a file without one is sent as it is.
  const [audioTrack] = video.captureStream().getAudioTracks();
  if (!audioTrack || video.videoWidth === 0 || durationS > maxDurationS - MAX_DURATION_ERROR_S || (8 * file.size) / durationS < MIN_SOURCE_BITS_PER_SECOND) return file;
  const { blob, frameCount } = await recordPlayback(video, audioTrack, signal, onProgress);
  return blob.size < file.size && (await useVideo(blob, signal, (result) => isComplete(result, durationS, frameCount, signal))) ? blob : file;
}

/**
 * Resolves to { blob, durationS }. The blob is a smaller recording of the file, or the file itself
 * if this browser cannot make a complete one. durationS is NaN or Infinity if it is unknown.
 */
export async function reduceRecording(file, maxDurationS, signal, onProgress) {
  let durationS = NaN;
  const blob = await useVideo(file, signal, (video) => {
    durationS = video.duration;
    return reduceVideo(video, file, maxDurationS, signal, onProgress);
  }).catch(() => file);
  signal.throwIfAborted();
  return { blob, durationS };
}
