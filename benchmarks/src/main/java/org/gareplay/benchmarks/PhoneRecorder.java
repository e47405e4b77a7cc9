package org.gareplay.benchmarks;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;

/**
 * Runs GaReplay and records all inputs of some phones, so that one can be replayed in isolation.
 */
final class PhoneRecorder implements ProtocolPlugin {
  private static final int RECORDED_PHONE_COUNT = 10;

  /** A {@link PhoneNode} method with its arguments, or a {@link PhoneHost} one with its result. */
  record Call(Method method, Object[] values) {}

  /** The calls to one phone and from it to its host, in order. */
  record Recording(PhoneConfig config, List<Call> calls) {
    long countCalls(String methodName) {
      return calls.stream().filter(call -> call.method().getName().equals(methodName)).count();
    }
  }

  private final ProtocolPlugin delegate = ProtocolPlugins.getPlugin(ProtocolKind.GAREPLAY);
  private final Map<Integer, Recording> recordingsByPhoneId = new TreeMap<>();

  /** Returns the recorded phone with the fewest tower messages, which is a member. */
  synchronized Recording selectMember() {
    return recordingsByPhoneId.values().stream()
        .min(Comparator.comparingLong(recording -> recording.countCalls("onTowerMessage")))
        .orElseThrow();
  }

  @Override
  public synchronized PhoneNode createPhone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    if (config.ticket().phoneId() >= RECORDED_PHONE_COUNT) {
      return delegate.createPhone(config, host, listener, store, engine);
    }
    Recording recording = new Recording(config, new ArrayList<>());
    recordingsByPhoneId.put(config.ticket().phoneId(), recording);
    PhoneHost recordingHost =
        createProxy(
            PhoneHost.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(host, arguments);
              recording
                  .calls()
                  .add(new Call(method, result == null ? new Object[0] : new Object[] {result}));
              return result;
            });
    PhoneNode phone = delegate.createPhone(config, recordingHost, listener, store, engine);
    return createProxy(
        PhoneNode.class,
        (proxy, method, arguments) -> {
          recording.calls().add(new Call(method, arguments == null ? new Object[0] : arguments));
          return method.invoke(phone, arguments);
        });
  }

  @Override
  public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    return delegate.createEdge(config, host, engine);
  }

  static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
