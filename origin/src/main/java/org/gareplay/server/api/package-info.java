/** The origin's HTTP API, and its client. */
package org.gareplay.server.api;
