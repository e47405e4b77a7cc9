package org.gareplay.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Creates and stops the threads that run sockets and state machines. */
public final class EventLoops {
  private EventLoops() {}

  public static EventLoop createEventLoop(String name) {
    return createGroup(name, 1).next();
  }

  public static EventLoopGroup createGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  /** Creates threads for thousands of connections with small messages. */
  public static EventLoopGroup createPacedGroup(String name, int threadCount) {
    IoHandlerFactory sockets = NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        executor -> new PacedIoHandler(sockets.newHandler(executor)));
  }

  /** Moves an open channel to one of {@code workers}, and then runs {@code onMoved} there. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
  static void moveChannel(Channel channel, EventLoopGroup workers, Runnable onMoved) {
    channel
        .deregister()
        .addListener(
            deregistration -> {
              if (channel.isOpen()) {
                workers
                    .register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess() && channel.isOpen()) {
                            onMoved.run();
                          }
                        });
              }
            });
  }

  /** Runs the queued tasks, closes all sockets and waits. Must be called from another thread. */
  public static void stopEventLoop(EventLoopGroup loop) {
    loop.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
