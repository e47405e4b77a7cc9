/** Radio frames and channel settings. */
package org.gareplay.protocol.radio;
