/** Assembles a replica and its HTTP routes into the origin process. */
package org.gareplay.server.originserver;
