package org.gareplay.client.runtime;

import java.util.function.DoubleSupplier;
import java.util.function.LongUnaryOperator;
import org.gareplay.client.Radio;

/**
 * The hardware of one phone.
 *
 * @param clock converts a {@link System#nanoTime} value to the phone's monotonic microseconds
 */
public record Device(
    Radio radio, TowerLink tower, DoubleSupplier batteryLevel, LongUnaryOperator clock) {}
