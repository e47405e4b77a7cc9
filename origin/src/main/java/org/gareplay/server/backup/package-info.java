/** Backs up, restores and retires the data directories of stopped servers. */
package org.gareplay.server.backup;
