package dev.tallymark.workbench.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.ClaimCodec;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A depot's network, whose twins acknowledge all that comes and keep none of it. */
final class DiscardingTwins implements Network {
  private static final int MESSAGES_AN_ACK = 4;

  private record Name(String node, Route route) {}

  /** The receiving end of one flow. */
  final class Receiver {
    private final Name name;
    private final long half = ++opened;
    private final ClaimCodec claims = new ClaimCodec();
    private CompletableFuture<Boolean> reached = new CompletableFuture<>();
    private long target;
    private long held;
    private long serial;

    private Receiver(Name name) {
      this.name = name;
    }

    /** Completes with the next seal that covers so much of the log. */
    CompletableFuture<Boolean> reaching(long position) {
      target = position;
      reached = new CompletableFuture<>();
      return reached;
    }

    private void take(Forward.InFlow message) {
      if (message instanceof Forward.Data data) {
        held = data.number();
        bytes += data.body().length;
        if (held % MESSAGES_AN_ACK != 0) {
          return;
        }
      } else if (message instanceof Forward.Seal seal) {
        serial = seal.serial();
        DepotClaim claim = claims.decode(seal.claim());
        if (claim.current()
            && claim.coverage().usual().position() >= target
            && claim.rows().elsewhere().isEmpty()) {
          reached.complete(true);
        }
      }
      say(new Reply.Ack(message.flow(), held, serial, List.of(), true, new byte[0], 0));
    }

    private void say(Reply reply) {
      Out out = name.route.start();
      reply.write(out);
      requireNonNull(depot).receive(name.node, out.toBytes());
    }
  }

  private final Clock clock;
  private final Fleet fleet;
  private final Map<Name, Receiver> receivers = new HashMap<>();
  private @Nullable Listener depot;
  private long opened;
  private long bytes;

  /** Only {@link #send} may be called on another thread than the clock's. */
  DiscardingTwins(Clock clock, Fleet fleet) {
    this.clock = clock;
    this.fleet = fleet;
  }

  long bytes() {
    return bytes;
  }

  /** Every twin opens a flow with this order, each so long after the one before. */
  List<Receiver> open(long cohort, Order order, long skewMillis) {
    var all = new ArrayList<Receiver>();
    for (int shard = 0; shard < fleet.shards().size(); shard++) {
      for (String node : fleet.shards().get(shard)) {
        var receiver =
            new Receiver(
                new Name(
                    node, new Route(Lane.founding(Priority.NORMAL), Route.DEPOT, shard, cohort)));
        receivers.put(receiver.name, receiver);
        clock.after(
            all.size() * skewMillis,
            () -> receiver.say(new Reply.Open(receiver.half, order.encode())));
        all.add(receiver);
      }
    }
    return all;
  }

  @Override
  public void send(String to, Topic topic, byte[] body) {
    clock.after(0, () -> deliver(to, new In(body)));
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    depot = listener;
  }

  private void deliver(String to, In in) {
    if (receivers.get(new Name(to, Route.read(in))) instanceof Receiver receiver
        && Forward.read(in) instanceof Forward.InFlow message
        && message.flow().receiverHalf() == receiver.half) {
      receiver.take(message);
    }
  }
}
