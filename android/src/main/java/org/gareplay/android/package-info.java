/** The Android library: a foreground service that runs the client, and the fan page's activity. */
package org.gareplay.android;
