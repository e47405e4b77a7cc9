package org.gareplay.emulator.simulate;

import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;

/** GaReplay, with a record of the segments and renditions that any edge stripes as live video. */
final class RenditionRecorder extends InterceptingPlugin {
  final Set<SegmentId> stripedSegments = ConcurrentHashMap.newKeySet();
  private final Map<Long, SegmentId> segmentsByGenerationId = new ConcurrentHashMap<>();

  @Override
  public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    EdgeHost observedHost = observeCalls(EdgeHost.class, host, this::recordCall);
    return observeCalls(
        EdgeNode.class, super.createEdge(config, observedHost, engine), this::recordCall);
  }

  private void recordArgument(Object argument) {
    if (argument instanceof SignedRecord record
        && record.getBody() instanceof GenerationAnnouncement announcement) {
      GenerationInfo generation = announcement.generation();
      segmentsByGenerationId.put(generation.id(), generation.segment());
    } else if (argument instanceof DownlinkMessage.Stripe stripe && stripe.live()) {
      stripedSegments.add(segmentsByGenerationId.get(stripe.generationId()));
    }
  }

  private void recordCall(Method method, Object[] arguments) {
    for (int index = 0; index < method.getParameterCount(); index++) {
      recordArgument(arguments[index]);
    }
  }
}
