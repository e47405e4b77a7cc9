/** Connects a phone's parts into one state machine. */
package org.gareplay.protocol.phone.node;
