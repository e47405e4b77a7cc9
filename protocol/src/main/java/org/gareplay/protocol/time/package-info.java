/** Time arithmetic that phones and edges share. */
package org.gareplay.protocol.time;
