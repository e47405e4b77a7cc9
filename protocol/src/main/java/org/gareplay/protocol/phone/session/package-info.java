/** A phone's enrolment at its edge, and its duty as a sender or a standby. */
package org.gareplay.protocol.phone.session;
