/** The interface between a phone and its driver or application. */
package org.gareplay.protocol.phone;
