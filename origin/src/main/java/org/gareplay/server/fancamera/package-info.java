/** Fans' live cameras: receives, replicates, transcodes and publishes their recordings. */
package org.gareplay.server.fancamera;
