package org.gareplay.server.origin.service;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.server.origin.entry.CommandRequest;
import org.jspecify.annotations.Nullable;

/**
 * The leader's refusals and answers without effect in one term, until their submitters have
 * completed them. A retransmitted copy gets the same answer instead of being planned again.
 */
final class ReplyCache {
  private static final class Session {
    final NavigableMap<Long, CommandRequest.Reply> repliesBySequence = new TreeMap<>();
    long oldestSequence;
  }

  private final Map<Long, Session> sessionsById = new HashMap<>();
  private int term;

  /** Removes the replies that {@code request}, which is of the current term, makes obsolete. */
  void onRequest(CommandRequest request) {
    if (request.term() != term) {
      term = request.term();
      sessionsById.clear();
    }
    Session session = getSession(request);
    session.oldestSequence = Math.max(session.oldestSequence, request.oldestSequence());
    session.repliesBySequence.headMap(session.oldestSequence).clear();
  }

  /** Returns whether the submitter has reported a result, so the command must not run any more. */
  boolean isCompleted(CommandRequest request) {
    return request.sequence() < getSession(request).oldestSequence;
  }

  CommandRequest.@Nullable Reply findReply(CommandRequest request) {
    return getSession(request).repliesBySequence.get(request.sequence());
  }

  void putReply(CommandRequest request, CommandRequest.Reply reply) {
    getSession(request).repliesBySequence.put(request.sequence(), reply);
  }

  private Session getSession(CommandRequest request) {
    return sessionsById.computeIfAbsent(request.sessionId(), id -> new Session());
  }
}
