/** The fan page, its API and HLS, served from a phone's verified output. */
package org.gareplay.player;
