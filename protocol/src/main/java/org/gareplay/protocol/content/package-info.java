/** Encodes, decodes and verifies generations. */
package org.gareplay.protocol.content;
