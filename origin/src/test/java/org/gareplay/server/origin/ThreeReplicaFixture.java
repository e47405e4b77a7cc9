package org.gareplay.server.origin;

import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Three replicas that have saved 3 s of short segments. */
abstract class ThreeReplicaFixture {
  final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);
  int leaderId;
  int followerId;

  /** The second follower, which {@link #loseReplica} stops. */
  int lostId;

  @BeforeEach
  void electLeader() {
    cluster.advanceMs(3000);
    leaderId = cluster.getLeaderId();
    followerId = (leaderId + 1) % 3;
    lostId = (leaderId + 2) % 3;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Returns once the other two have excluded the replica. */
  void loseReplica() {
    cluster.crashNode(lostId);
    cluster.advanceMs(6000);
  }

  void restartNode(int id) {
    cluster.restartNode(id, StartMode.NORMAL);
  }

  void restartAllReplicas() {
    for (int id = 0; id < 3; id++) {
      restartNode(id);
    }
  }

  void assertPublishes() {
    cluster.assertPublishesWithin(3000);
  }

  void assertKeepsEverySegment(int... returningIds) {
    for (int id : returningIds) {
      cluster.startNode(id);
    }
    cluster.assertConvergedWithoutLoss();
  }
}
