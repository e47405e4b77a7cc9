/** The Android app: a foreground service that runs the client and serves the fan page. */
package org.gareplay.android;
