/** The messages, names and match clock that origins share with publishers and edges. */
package org.gareplay.server.message;
