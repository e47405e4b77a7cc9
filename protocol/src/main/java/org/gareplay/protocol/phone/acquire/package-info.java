/** Obtains and verifies records and symbols. */
package org.gareplay.protocol.phone.acquire;
