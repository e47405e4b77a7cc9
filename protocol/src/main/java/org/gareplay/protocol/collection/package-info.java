/** Collections with primitive keys, for state that a phone keeps per generation. */
package org.gareplay.protocol.collection;
