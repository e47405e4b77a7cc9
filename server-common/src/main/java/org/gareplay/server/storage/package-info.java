/** Append-only files, checksummed frames and group commit. */
package org.gareplay.server.storage;
