package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The concurrent operations on one object with states of type {@code S}. */
final class OperationHistory<S> {
  static final int MAX_OPERATION_COUNT = Long.SIZE;

  record Step<S>(S state, Object output) {}

  /** An operation without an output may take effect at any time after its start, or never. */
  final class Operation {
    private final String description;
    private final long startUs;
    private final Function<S, Step<S>> model;
    private long endUs = Long.MAX_VALUE;
    private Object output;

    private Operation(String description, long startUs, Function<S, Step<S>> model) {
      this.description = description;
      this.startUs = startUs;
      this.model = model;
    }

    void setOutput(long nowUs, Object newOutput) {
      endUs = nowUs;
      output = newOutput;
    }

    @Override
    public String toString() {
      return "%n%d to %d: %s gave %s".formatted(startUs, endUs, description, output);
    }
  }

  private final S initialState;
  private final List<Operation> operations = new ArrayList<>();

  OperationHistory(S initialState) {
    this.initialState = initialState;
  }

  Operation startOperation(String description, long nowUs, Function<S, Step<S>> model) {
    Objects.checkIndex(operations.size(), MAX_OPERATION_COUNT);
    Operation operation = new Operation(description, nowUs, model);
    operations.add(operation);
    return operation;
  }

  long countOutputs() {
    return operations.stream().filter(operation -> operation.output != null).count();
  }

  /** Searches for a sequential order that respects real time and gives the recorded outputs. */
  boolean isLinearizable() {
    return canComplete(0, initialState, new HashSet<>());
  }

  private boolean canComplete(long orderedMask, S state, Set<Map.Entry<Long, S>> visited) {
    if (!visited.add(Map.entry(orderedMask, state))) {
      return false;
    }
    int[] remaining =
        IntStream.range(0, operations.size())
            .filter(index -> (orderedMask >>> index & 1) == 0)
            .toArray();
    long earliestEndUs =
        IntStream.of(remaining)
            .mapToLong(index -> operations.get(index).endUs)
            .min()
            .orElse(Long.MAX_VALUE);
    if (earliestEndUs == Long.MAX_VALUE) {
      return true;
    }
    for (int index : remaining) {
      Operation operation = operations.get(index);
      Step<S> step = operation.model.apply(state);
      if (operation.startUs <= earliestEndUs
          && (operation.output == null
              ? !step.state.equals(state)
              : operation.output.equals(step.output))
          && canComplete(orderedMask | 1L << index, step.state, visited)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return operations.toString();
  }
}
