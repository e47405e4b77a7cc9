package org.gareplay.server.origin.plan;

import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.state.Catalogue;

/** Limits the open feeds of each host, including those that wait for their resumption. */
public final class FeedPlanner {
  /** Counts tickets, because a ticket's new feed replaces its earlier one. */
  public static final int MAX_FEED_COUNT = 4;

  public static final String LIMIT_REASON =
      "this replica already hosts its limit of " + MAX_FEED_COUNT + " live feeds";

  private FeedPlanner() {}

  /** Throws {@code LIMIT_REACHED} if {@code clip} is a new feed for which its host has no room. */
  static void checkFeedLimit(Catalogue catalogue, Clip clip) {
    if (!isOpenFeed(clip)) {
      return;
    }
    long otherCount =
        catalogue.listClips(FeedPlanner::isOpenFeed).stream()
            .filter(other -> other.feed().hostId() == clip.feed().hostId())
            .map(Clip::phoneId)
            .filter(phoneId -> phoneId != clip.phoneId())
            .distinct()
            .count();
    if (otherCount >= MAX_FEED_COUNT) {
      throw new CommandException(Status.LIMIT_REACHED, LIMIT_REASON);
    }
  }

  private static boolean isOpenFeed(Clip clip) {
    return clip.kind() == Clip.Kind.FAN_FEED && clip.isOpen();
  }
}
