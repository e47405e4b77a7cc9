package org.gareplay.server.api;

import java.util.Set;
import org.gareplay.server.origin.entry.Account;

/** The role that an operator needs for each route. A route that is not listed needs an admin. */
final class RouteRoles {
  private static final Set<String> VIEWER_ROUTES =
      Set.of(
          "GET status",
          "GET session",
          "GET streams",
          "GET streams/{name}/segments",
          "GET streams/{name}/segments/{number}",
          "GET streams/{name}/preview",
          "GET clips",
          "GET clips/{name}",
          "GET clips/{name}/thumbnail",
          "GET clips/{name}/preview",
          "GET tickets");

  private static final Set<String> MODERATOR_ROUTES =
      Set.of(
          "POST clips/{name}/approve",
          "POST clips/{name}/reject",
          "POST clips/{name}/withdraw",
          "DELETE feeds/{name}");

  private static final Set<String> EDITOR_ROUTES =
      Set.of(
          "POST moments",
          "POST clips",
          "POST uploads",
          "PUT clips/{name}/title",
          "POST clips/{name}/pin",
          "POST clips/{name}/unpin",
          "PUT streams/order",
          "PUT streams/{name}/title",
          "PUT streams/{name}/floor",
          "POST streams/{name}/stop",
          "POST streams/{name}/resume");

  private RouteRoles() {}

  static Account.Role getRequiredRole(String route) {
    if (VIEWER_ROUTES.contains(route)) {
      return Account.Role.VIEWER;
    } else if (MODERATOR_ROUTES.contains(route)) {
      return Account.Role.MODERATOR;
    }
    return EDITOR_ROUTES.contains(route) ? Account.Role.EDITOR : Account.Role.ADMIN;
  }
}
