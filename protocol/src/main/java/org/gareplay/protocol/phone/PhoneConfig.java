package org.gareplay.protocol.phone;

import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;

/**
 * What an app knows before it has heard anything.
 *
 * @param originPublicKeyHex the pinned Ed25519 key 0 of the origin
 * @param randomSeed must differ between phones and between starts of one phone
 */
public record PhoneConfig(
    Ticket ticket, VenueMap venue, String originPublicKeyHex, long cacheBytes, long randomSeed) {}
