package dev.tallymark.depot.feed;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.flow.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The flows on which one lane of a depot backfills its twins' cohorts. A twin starts one by opening
 * it, and ends it by falling silent.
 */
final class BackfillFlows {
  /** A twin that wants the flow answers its greetings. */
  private static final long LEASE_MILLIS = LineLimits.USUAL.leaseMillis();

  private static final long FILL_MILLIS = 1;

  private record Name(TwinName twin, long cohort) {}

  private final class Flow implements Outlink.Sender {
    final Name name;
    final Outlink link;
    @Nullable BackfillReader reader;
    long heardAt;

    Flow(Name name) {
      this.name = name;
      var route = new Route(lane, Route.DEPOT, name.twin.shard(), name.cohort);
      Precedence precedence =
          lane.isCritical() && !isFirstTwin.test(name.twin)
              ? Precedence.CRITICAL_BACKFILL_OF_SECOND_TWIN
              : route.precedence();
      link = new Outlink(host, line.channel(name.twin.node(), Topic.FLOW, precedence), route, this);
    }

    @Override
    public Optional<Outlink.Cursor> open(byte[] have) {
      Optional<BackfillReader> opened = open.apply(name.twin, Order.decode(have));
      // A link goes on serving its old flow if it refuses a new one.
      opened.ifPresent(this::replaceReader);
      return opened.map(Outlink.Cursor.class::cast);
    }

    void replaceReader(@Nullable BackfillReader newer) {
      if (reader != null) {
        reader.close();
      }
      reader = newer;
    }

    @Override
    public long rank() {
      return 0;
    }

    @Override
    public byte[] logEnd() {
      return logEnd.get();
    }
  }

  private final Host host;
  private final Line line;
  private final Lane lane;
  private final BiFunction<TwinName, Order, Optional<BackfillReader>> open;
  private final Supplier<byte[]> logEnd;
  private final Predicate<TwinName> isFirstTwin;
  private final Alarm expiry;
  private final LinkedHashMap<Name, Flow> flows = new LinkedHashMap<>();

  /** {@code open} judges a twin's order, and is empty if that cannot be served. */
  BackfillFlows(
      Host host,
      Line line,
      Lane lane,
      BiFunction<TwinName, Order, Optional<BackfillReader>> open,
      Supplier<byte[]> logEnd,
      Predicate<TwinName> isFirstTwin) {
    this.isFirstTwin = isFirstTwin;
    this.logEnd = logEnd;
    this.host = host;
    this.line = line;
    this.lane = lane;
    this.open = open;
    expiry = new Alarm(host.clock(), this::expire);
  }

  void receive(TwinName twin, long cohort, Reply reply) {
    var name = new Name(twin, cohort);
    if (reply instanceof Reply.Open) {
      flows.computeIfAbsent(name, Flow::new);
      expiry.within(LEASE_MILLIS);
    }
    if (flows.get(name) instanceof Flow flow) {
      flow.heardAt = host.clock().steadyMillis();
      flow.link.receive(reply);
    }
  }

  /** Gives the flows time in turn, and says whether some are still to have theirs. */
  boolean fill() {
    long until = host.clock().steadyMillis() + FILL_MILLIS;
    for (int left = flows.size(); left > 0; left--) {
      Flow first = flows.firstEntry().getValue();
      flows.putLast(first.name, first);
      first.link.fill();
      if (left > 1 && host.clock().steadyMillis() > until) {
        return true;
      }
    }
    return false;
  }

  void lose(long program) {
    flows
        .values()
        .forEach(flow -> Optional.ofNullable(flow.reader).ifPresent(one -> one.lose(program)));
  }

  /** The twins will open them again, and their orders will be judged anew. */
  void restartAll() {
    for (Flow flow : flows.values()) {
      // Its place in the log may have expired.
      flow.replaceReader(null);
      flow.link.restart();
    }
  }

  /** Takes back what they have waiting for the line. */
  void stop() {
    flows.values().forEach(flow -> flow.link.stop());
  }

  private void expire() {
    long now = host.clock().steadyMillis();
    for (Flow flow : List.copyOf(flows.values())) {
      if (now - flow.heardAt >= LEASE_MILLIS) {
        flows.remove(flow.name);
        flow.replaceReader(null);
        flow.link.stop();
      } else {
        expiry.by(flow.heardAt + LEASE_MILLIS);
      }
    }
  }
}
