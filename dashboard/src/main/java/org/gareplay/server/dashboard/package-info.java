/** The operator dashboard, and the deployment health that it shares with {@code status}. */
package org.gareplay.server.dashboard;
