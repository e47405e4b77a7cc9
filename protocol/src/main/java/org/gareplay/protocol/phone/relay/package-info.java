/** What a phone transmits for others, as a head or as a member. */
package org.gareplay.protocol.phone.relay;
