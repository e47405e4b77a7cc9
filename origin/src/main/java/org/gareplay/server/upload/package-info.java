/** Receives video files, and transcodes those of fans in the background. */
package org.gareplay.server.upload;
