package org.gareplay.player;

import org.gareplay.player.http.Exchange;

/** Finds the playlist of a request, which may wait for the entry of a clip. */
interface PlaylistSource {
  Playlist findPlaylist(Exchange exchange) throws InterruptedException;
}
