package org.gareplay.emulator.scenario;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The filters that select the nodes of an event. A null filter accepts every node.
 *
 * @param role if the file gives a {@code label} and no role, the kind of node that the label holds
 * @param clusters initial clusters
 */
public record Target(
    Role role,
    @Nullable String label,
    @Nullable List<Integer> clusters,
    @Nullable Rectangle area,
    @Nullable Integer count,
    @Nullable Double share) {
  /** The kind of node. {@link #PHONE} is the default. */
  public enum Role {
    PHONE,
    HEAD,
    MEMBER,
    EDGE,
    ORIGIN,
    ORIGIN_LEADER,
    CAMERA;

    public boolean isPhone() {
      return this == PHONE || this == HEAD || this == MEMBER;
    }

    /** Returns the role that a node keeps for the whole run: PHONE, EDGE, ORIGIN or CAMERA. */
    public Role getNodeKind() {
      return isPhone() ? PHONE : this == ORIGIN_LEADER ? ORIGIN : this;
    }
  }

  /** An axis-aligned rectangle that includes its border. */
  public record Rectangle(double minXM, double minYM, double maxXM, double maxYM) {
    public boolean containsPoint(double xM, double yM) {
      return xM >= minXM && xM <= maxXM && yM >= minYM && yM <= maxYM;
    }

    boolean intersectsRectangle(Rectangle other) {
      return minXM <= other.maxXM
          && other.minXM <= maxXM
          && minYM <= other.maxYM
          && other.minYM <= maxYM;
    }
  }

  /** Applies {@code count} or {@code share}. For phones, call it once per cluster. */
  public int getSelectedCount(int candidateCount) {
    if (count != null) {
      return Math.min(count, candidateCount);
    }
    // Decimal arithmetic, because 0.29 * 100 is 28.999999999999996 in binary floating point.
    return share == null
        ? candidateCount
        : BigDecimal.valueOf(share).multiply(BigDecimal.valueOf(candidateCount)).intValue();
  }
}
