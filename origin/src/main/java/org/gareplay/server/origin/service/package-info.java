/** Handles the messages of publishers, edges, API callers and peers. */
package org.gareplay.server.origin.service;
