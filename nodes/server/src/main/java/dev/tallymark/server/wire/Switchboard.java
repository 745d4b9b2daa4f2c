package dev.tallymark.server.wire;

import dev.tallymark.node.Format;
import dev.tallymark.node.fleet.Membership;
import dev.tallymark.server.Budget;
import dev.tallymark.server.Halt;
import io.netty.channel.Channel;
import io.vertx.core.Future;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServer;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Makes and accepts the connections of one loop, and keeps their time. */
public final class Switchboard {
  public static final int TICK_MILLIS = 1_000;

  private static final int CONNECT_MILLIS = 2_000;

  // Every depot may call at once, when a tally node comes back.
  private static final int BACKLOG = 4_096;

  private final Loop loop;
  private final Credentials credentials;
  private final Budget unsent;
  private final int tickMillis;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<String, Format> refused = new HashMap<>();
  private final NetClient client;
  private final List<NetServer> servers = new ArrayList<>();
  private Supplier<Membership> membership = () -> Membership.NONE;
  private Moves moves;

  public Switchboard(Loop loop, Credentials credentials, Budget unsent, int tickMillis) {
    this.loop = loop;
    this.credentials = credentials;
    this.unsent = unsent;
    moves = Moves.unsaved(credentials.name());
    this.tickMillis = tickMillis;
    var options =
        new NetClientOptions()
            .setConnectTimeout(CONNECT_MILLIS)
            .setTcpNoDelay(true)
            .setTcpKeepAlive(true);
    credentials.tls().ifPresent(tls -> tls.secureForPeers(options));
    client = loop.vertx().createNetClient(options);
    loop.afterAbout(tickMillis, this::tick);
  }

  /** On its loop. Loops that listen at one address share its callers. */
  public Future<NetServer> listen(Address address, Connection.Listener listener) {
    var options =
        new NetServerOptions().setAcceptBacklog(BACKLOG).setTcpNoDelay(true).setTcpKeepAlive(true);
    credentials.tls().ifPresent(tls -> tls.secureForPeers(options));
    servers.add(loop.vertx().createNetServer(options));
    return servers
        .getLast()
        .exceptionHandler(Halt::ifFatal)
        .connectHandler(socket -> connections.add(new Connection(this, socket, false, listener)))
        .listen(address.port(), address.listenHost());
  }

  /** Refuses peers whose certificates are revoked, and hangs up on them within a tick. */
  public void heed(Supplier<Membership> newest) {
    membership = newest;
  }

  /** Before it makes or accepts any connection. */
  public void heed(Moves saved) {
    moves = saved;
  }

  Moves moves() {
    return moves;
  }

  /** Hangs up on the old machine of a node whose new one has just been heard. */
  void closeSuperseded() {
    List.copyOf(connections).stream().filter(Connection::isSuperseded).forEach(Connection::close);
  }

  Membership membership() {
    return membership.get();
  }

  /** Later connections show this certificate. Those that are open go on. */
  public Future<?> renew(Tls tls) {
    var calling = new NetClientOptions();
    var answering = new NetServerOptions();
    tls.secureForPeers(calling);
    tls.secureForPeers(answering);
    var updates = new ArrayList<>(List.of(client.updateSSLOptions(calling.getSslOptions())));
    servers.forEach(server -> updates.add(server.updateSSLOptions(answering.getSslOptions())));
    return Future.all(updates);
  }

  /** From any thread. Vert.x looks names up without blocking. */
  void dial(Address address, Connection.Listener listener, Runnable unreachable) {
    loop.enter(
        () ->
            client
                .connect(address.port(), address.host())
                .onComplete(
                    socket -> connections.add(new Connection(this, socket, true, listener)),
                    _ -> unreachable.run()));
  }

  /** A connection that was accepted has proved whose it is, so strangers cannot push it out. */
  void admit(NetSocket socket, String peer) {
    Channel channel = ((NetSocketInternal) socket).channelHandlerContext().channel();
    ConnectionGuard.of(channel).admit(channel, peer);
  }

  // Vert.x's own close waits for what is unsent, which a dead peer never takes.
  void abandon(Connection connection, NetSocket socket) {
    connections.remove(connection);
    ((NetSocketInternal) socket).channelHandlerContext().close();
  }

  /** Says why not, but not again each time that the peer calls. */
  boolean understands(String peer, Format theirs) {
    if (credentials.format().talksWith(theirs)) {
      refused.remove(peer);
      return true;
    }
    if (!theirs.equals(refused.put(peer, theirs))) {
      LoggerFactory.getLogger(Switchboard.class)
          .error(
              "refusing {}: it speaks {} of the wire format, and this build {}. Run builds that share one.",
              peer,
              theirs,
              credentials.format());
    }
    return false;
  }

  Loop loop() {
    return loop;
  }

  Credentials credentials() {
    return credentials;
  }

  Budget unsent() {
    return unsent;
  }

  private void tick() {
    loop.afterAbout(tickMillis, this::tick);
    List.copyOf(connections).forEach(Connection::tick);
  }
}
