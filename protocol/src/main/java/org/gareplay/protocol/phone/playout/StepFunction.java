package org.gareplay.protocol.phone.playout;

import java.util.Arrays;

/** Maps a segment number to the value of the last step at or below it, without allocation. */
final class StepFunction {
  private int[] numbers = new int[2];
  private long[] values = new long[2];
  private int stepCount;

  /** Returns {@code defaultValue} for a number below the first step. */
  long getValue(int number, long defaultValue) {
    int index = findFloorIndex(number);
    return index < 0 ? defaultValue : values[index];
  }

  /** Adds a step at {@code number}, or replaces its value. */
  void putStep(int number, long value) {
    int index = findFloorIndex(number);
    if (index < 0 || numbers[index] != number) {
      if (stepCount == numbers.length) {
        numbers = Arrays.copyOf(numbers, 2 * stepCount);
        values = Arrays.copyOf(values, 2 * stepCount);
      }
      index++;
      moveSteps(index, index + 1);
      numbers[index] = number;
    }
    values[index] = value;
  }

  /** Like {@link #putStep}, but a step at {@code number} keeps a higher value. */
  void raiseStep(int number, long value) {
    int index = findFloorIndex(number);
    if (index < 0 || numbers[index] != number || values[index] < value) {
      putStep(number, value);
    }
  }

  /** Removes the steps that apply only below {@code number}. */
  void discardBefore(int number) {
    int index = findFloorIndex(number);
    if (index > 0) {
      moveSteps(index, 0);
    }
  }

  /** Moves the steps from {@code sourceIndex} to the end. */
  private void moveSteps(int sourceIndex, int targetIndex) {
    System.arraycopy(numbers, sourceIndex, numbers, targetIndex, stepCount - sourceIndex);
    System.arraycopy(values, sourceIndex, values, targetIndex, stepCount - sourceIndex);
    stepCount += targetIndex - sourceIndex;
  }

  private int findFloorIndex(int number) {
    int index = Arrays.binarySearch(numbers, 0, stepCount, number);
    return index >= 0 ? index : -index - 2;
  }
}
