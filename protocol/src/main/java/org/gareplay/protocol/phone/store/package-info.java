/** What a phone holds of segments, generations and clips. */
package org.gareplay.protocol.phone.store;
