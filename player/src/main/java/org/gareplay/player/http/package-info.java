/** Routing, JSON and byte ranges on top of Apache HttpCore. */
package org.gareplay.player.http;
