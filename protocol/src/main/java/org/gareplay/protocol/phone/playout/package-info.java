/** Hands verified live segments and replays to the application. */
package org.gareplay.protocol.phone.playout;
