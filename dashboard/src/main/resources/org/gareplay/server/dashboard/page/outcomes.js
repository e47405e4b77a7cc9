const sumViewers = (playback, outcomes) => outcomes.reduce((sum, outcome) => sum + playback[outcome], 0);

/** Returns the share of the viewers in `playback` that has one of `outcomes`, or null without viewers. */
export function getOutcomeShare(playback, ...outcomes) {
  const totalCount = sumViewers(playback, Object.keys(playback));
  return totalCount === 0 ? null : sumViewers(playback, outcomes) / totalCount;
}

/** Rounds down, so that 100 % means all. */
export const formatShare = (share) => (share === null ? '–' : `${Math.floor(1000 * share + 1e-6) / 10} %`);

/** Lists the shares below full quality that are not zero. */
export function describeDegradation(playback) {
  return Object.entries({ reduced: 'reduced', key_only: 'key frames only', skipped: 'no video', unreported: 'no report' })
    .filter(([outcome]) => playback[outcome] > 0)
    .map(([outcome, label]) => `${formatShare(getOutcomeShare(playback, outcome))} ${label}`);
}

/** Marks figures as partial while they leave out a stream whose viewers have not reported yet. */
export function describeCoverage({ playback, streams }) {
  const countedCount = Math.round(sumViewers(playback, Object.keys(playback)));
  const totalCount = streams.reduce((sum, stream) => sum + stream.viewer_count, 0);
  return countedCount < totalCount ? [`Partial: ${countedCount.toLocaleString('en')} of ${totalCount.toLocaleString('en')} viewers`] : [];
}
