package org.gareplay.server.origin;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Three replicas that have published 3 s of a stream with short segments. */
abstract class ShortSegmentFixture {
  final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);

  @BeforeEach
  void publishSegments() {
    cluster.advanceMs(3050);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }
}
