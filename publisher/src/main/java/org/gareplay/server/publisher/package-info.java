/** Spools one camera's stream and sends it to the origin. */
package org.gareplay.server.publisher;
