/** GaReplay's own app, which uses only the library's public API. */
package org.gareplay.android.app;
