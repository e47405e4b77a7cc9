/** Returns the share of `outcome` in `counts`, or null if there is no count. */
export function getOutcomeShare(counts, outcome) {
  const totalCount = counts.full + counts.key_only + counts.skipped;
  return totalCount === 0 ? null : counts[outcome] / totalCount;
}

/** Rounds down, so that 100 % means all. */
export const formatShare = (share) => (share === null ? '–' : `${Math.floor(1000 * share + 1e-9) / 10} %`);
