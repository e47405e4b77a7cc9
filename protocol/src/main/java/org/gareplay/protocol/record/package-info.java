/** The statements that the origin signs, and the identifiers of segments and generations. */
package org.gareplay.protocol.record;
