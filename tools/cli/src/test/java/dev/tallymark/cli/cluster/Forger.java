package dev.tallymark.cli.cluster;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.server.Budget;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Credentials;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Switchboard;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Holds one node's key, takes any node's name, and offers t0 a seal that no log is behind. */
final class Forger implements AutoCloseable {
  private static final int STREAMS = 8;
  private static final long HALF = 1;

  private final Loop loop = new Loop(Loop.threads(1));
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicInteger seals = new AtomicInteger();
  private final Transport transport;
  private final long through;

  Forger(FleetDir dir, String keyOf, String name, long through) throws IOException {
    this.through = through;
    FleetConfig config = dir.config();
    var credentials =
        new Credentials(name, config.secret(), new Keys(dir).of(config.process(keyOf)));
    var board = new Switchboard(loop, credentials, new Budget(1 << 20), Switchboard.TICK_MILLIS);
    transport =
        new Transport(
            board,
            peer ->
                Optional.of(config.process("t0").peer())
                    .filter(_ -> peer.equals("t0") && calls.incrementAndGet() > 0),
            (_, _) -> {});
    var anywhere = new Address(Address.LOOPBACK, 0);
    loop.listen(anywhere, () -> transport.start(anywhere, this::receive));
    loop.execute(this::offer);
  }

  int hangUps() {
    return calls.get() - 1;
  }

  int seals() {
    return seals.get();
  }

  @Override
  public void close() {
    loop.vertx().close().await();
  }

  private void offer() {
    say(new Forward.Hello(1_000));
    loop.after(100, this::offer);
  }

  private void receive(Envelope envelope) {
    if (envelope.topic() != Topic.FLOW_REPLY) {
      return;
    }
    var in = new In(envelope.body());
    Route.read(in);
    Reply reply = Reply.read(in);
    if (reply instanceof Reply.Ack ack && ack.flow().senderHalf() != HALF) {
      say(new Forward.Gone(ack.flow()));
    } else if (reply instanceof Reply.Open open) {
      var marks = Collections.nCopies(STREAMS, new Mark(through, 0));
      var coverage = new Coverage(new Reach(1_000, 1, marks, through, List.of()), new TreeMap<>());
      var claim =
          new DepotClaim(coverage, 0, true, false, List.of(), List.of(), List.of(), List.of());
      say(new Forward.Seal(new FlowName(open.receiverHalf(), HALF), 1, 0, claim.encode()));
      seals.incrementAndGet();
    }
  }

  private void say(Forward message) {
    Out out = new Route(Lane.founding(Priority.NORMAL), Route.DEPOT, 0).start();
    message.write(out);
    transport.send("t0", Topic.FLOW, out.toBytes());
  }
}
