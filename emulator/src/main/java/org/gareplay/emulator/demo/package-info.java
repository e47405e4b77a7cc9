/** The demo's match: an emulated venue with built-in cameras and the dashboard's fault buttons. */
package org.gareplay.emulator.demo;
