/** Reads and writes the fields of binary messages. */
package org.gareplay.protocol.wire;
