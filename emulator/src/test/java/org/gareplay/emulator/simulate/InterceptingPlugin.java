package org.gareplay.emulator.simulate;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.BiConsumer;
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
import org.gareplay.protocol.radio.EncodedFrame;

/** GaReplay, with hooks on the configuration and the inputs of phone {@link #VICTIM}. */
public class InterceptingPlugin implements ProtocolPlugin {
  static final int VICTIM = 0;

  private final ProtocolPlugin delegate = ProtocolPlugins.getPlugin(ProtocolKind.GAREPLAY);

  /** Returns the frames that the victim receives instead of {@code frame}. */
  List<byte[]> interceptFrame(byte[] frame) {
    return List.of(frame);
  }

  boolean acceptsTowerMessage(byte[] message) {
    return true;
  }

  PhoneNode createVictim(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    return delegate.createPhone(config, host, listener, store, engine);
  }

  @Override
  public PhoneNode createPhone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    if (config.ticket().phoneId() != VICTIM) {
      return delegate.createPhone(config, host, listener, store, engine);
    }
    PhoneNode victim = createVictim(config, host, listener, store, engine);
    return (PhoneNode)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {PhoneNode.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("onRadioFrame")) {
                interceptFrame(((EncodedFrame) arguments[2]).getBytes())
                    .forEach(
                        frame ->
                            victim.onRadioFrame(
                                (long) arguments[0],
                                (long) arguments[1],
                                new EncodedFrame(frame),
                                (float) arguments[3]));
                return null;
              }
              boolean isDropped =
                  method.getName().equals("onTowerMessage")
                      && !acceptsTowerMessage((byte[]) arguments[2]);
              return isDropped ? null : method.invoke(victim, arguments);
            });
  }

  @Override
  public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    return delegate.createEdge(config, host, engine);
  }

  protected static <T> T observeCalls(
      Class<T> type, T target, BiConsumer<Method, Object[]> observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              observer.accept(method, arguments);
              return method.invoke(target, arguments);
            }));
  }
}
