/** An edge's subscription to the origin replicas. */
package org.gareplay.server.feed;
