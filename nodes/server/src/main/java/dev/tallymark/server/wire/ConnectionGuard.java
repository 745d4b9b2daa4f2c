package dev.tallymark.server.wire;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the connections of one listening socket, from the moment that each is accepted and so
 * before TLS. A connection is a stranger's until it has shown a token or proved that it is a node.
 * Strangers have a budget of their own, so they can never push out a caller who is known.
 *
 * <p>It is called by the thread that accepts, and by the loops that read.
 */
public final class ConnectionGuard extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<ConnectionGuard> KEY = AttributeKey.valueOf("tallymark.guard");

  /** A pair of nodes may have called each other at once, and a restart may leave one more. */
  private static final int KEPT_PER_CALLER = 3;

  /** If a busy loop has so many left to close, no more are accepted until it has caught up. */
  private static final int MAX_CLOSING = 64;

  private final ConnectionBudget<Channel> strangers;
  private final ConnectionBudget<Channel> known;
  private final UnsentBudget<Channel> unsent;
  private final Set<Channel> closing = new HashSet<>();

  /** A node has two ports. Together they take at most three quarters of the heap or descriptors. */
  ConnectionGuard(long heapBytes) {
    long room = Math.min(heapBytes, maxDescriptors() * ConnectionBudget.CONNECTION_BYTES);
    strangers = new ConnectionBudget<>(room / 8, 0);
    known = new ConnectionBudget<>(room / 4, KEPT_PER_CALLER);
    unsent = new UnsentBudget<>(heapBytes / 8);
  }

  /** The guard of a connection that a server of {@link Loop#threads} has accepted. */
  public static ConnectionGuard of(Channel connection) {
    return requireNonNull(connection.attr(KEY).get());
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    connection.attr(KEY).set(this);
    strangers.add(
        connection,
        connection.remoteAddress() instanceof InetSocketAddress from ? from.getHostString() : "");
    // This gives it a loop, without which it can be neither watched nor closed.
    context.fireChannelRead(connection);
    connection.closeFuture().addListener(_ -> closed(connection));
    enforce(strangers);
  }

  /** The connection has shown that it is this caller's, for the first time or again. */
  public synchronized void admit(Channel connection, String caller) {
    if (strangers.holds(connection) || known.holds(connection)) {
      strangers.remove(connection);
      known.add(connection, caller);
      enforce(known);
    }
  }

  public synchronized boolean isKnown(Channel connection) {
    return known.holds(connection);
  }

  /** Whether a stranger has sent so much on it that it would be the first to be closed. */
  public synchronized boolean isHeavyStranger(Channel connection) {
    return strangers.isHeavy(connection);
  }

  /**
   * Says how many bytes it holds that no admitted request accounts for. Returns false if it has
   * been evicted, now or earlier, and must read no more.
   */
  public synchronized boolean setHeldBytes(Channel connection, long bytes) {
    ConnectionBudget<Channel> budget = known.holds(connection) ? known : strangers;
    budget.setHeldBytes(connection, bytes);
    enforce(budget);
    return budget.holds(connection);
  }

  /** Says how many bytes of replies wait for a client who is not keeping up, or 0 once it is. */
  public synchronized void setUnsentBytes(Channel connection, long bytes) {
    if (bytes == 0 || !connection.isActive()) {
      unsent.remove(connection);
      return;
    }
    // All strangers count as one owner.
    unsent.set(connection, known.ownerOf(connection).orElse(""), bytes);
    for (Optional<Channel> next = unsent.evict(); next.isPresent(); next = unsent.evict()) {
      abort(next.get());
    }
  }

  /** Closes at once. The usual close waits until the other end has taken what is unsent. */
  public static void abort(Channel connection) {
    connection.eventLoop().execute(() -> connection.unsafe().close(connection.voidPromise()));
  }

  private void enforce(ConnectionBudget<Channel> budget) {
    for (Optional<Channel> next = budget.evict(); next.isPresent(); next = budget.evict()) {
      Channel victim = next.get();
      closing.add(victim);
      if (closing.size() > MAX_CLOSING) {
        victim.parent().config().setAutoRead(false);
      }
      abort(victim);
    }
  }

  private synchronized void closed(Channel connection) {
    strangers.remove(connection);
    known.remove(connection);
    unsent.remove(connection);
    if (closing.remove(connection) && closing.isEmpty()) {
      connection.parent().config().setAutoRead(true);
    }
  }

  /** Read from a file, since the management classes would cost a small depot megabytes. */
  private static long maxDescriptors() {
    try {
      return Files.readAllLines(Path.of("/proc/self/limits")).stream()
          .filter(line -> line.startsWith("Max open files"))
          .mapToLong(line -> Long.parseLong(line.split(" +", -1)[3]))
          .findFirst()
          .orElse(Integer.MAX_VALUE);
    } catch (IOException | NumberFormatException _) {
      return Integer.MAX_VALUE;
    }
  }
}
