package dev.tallymark.server.wire;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The usual sockets of Vert.x, with a {@link ConnectionGuard} on each that listens. Vert.x itself
 * shows a connection only after its TLS handshake, which a stranger need never finish.
 */
final class GuardedTransport extends NioTransport implements Transport {
  private final long heapBytes;

  GuardedTransport(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  @Override
  public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
    super.configure(config, domainSocket, bootstrap);
    bootstrap.handler(new ConnectionGuard(heapBytes));
  }

  @Override
  public EventLoopGroup eventLoopGroup(int type, int count, ThreadFactory threads, int ioRatio) {
    EventLoopGroup group = super.eventLoopGroup(type, count, threads, ioRatio);
    if (type == ACCEPTOR_EVENT_LOOP_GROUP) {
      // A loop that has no timer wakes each second.
      var _ = group.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.HOURS);
    }
    return group;
  }

  @Override
  public String name() {
    return "guarded nio";
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public io.vertx.core.spi.transport.Transport implementation() {
    return this;
  }
}
