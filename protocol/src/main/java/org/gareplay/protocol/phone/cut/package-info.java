/** A phone's requests to publish the last seconds of a camera as a replay. */
package org.gareplay.protocol.phone.cut;
