/** A phone's enrolment at its edge, and its lease as a head. */
package org.gareplay.protocol.phone.session;
