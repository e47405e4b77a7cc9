/** Turns cameras and uploaded files into chunks, with ffmpeg. */
package org.gareplay.server.ingest;
