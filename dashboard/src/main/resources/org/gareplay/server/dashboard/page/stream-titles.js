let titlesByName = new Map();

export const storeStreamTitles = (streams) => (titlesByName = new Map(streams.map(({ name, title }) => [name, title])));

/** Returns the title that fans see, or the name while the origin has not told it. */
export const getStreamTitle = (name) => titlesByName.get(name) ?? name;

/** Replaces the name in a problem of the form "stream NAME: ..." with the title that the lists show. */
export const insertStreamTitles = (problem) => problem.replace(/(?<=^stream )[\w.-]+(?=: )/, getStreamTitle);
