package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Leash;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.DepotClaim;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Filters and projections. It keeps nothing: a slow receiver makes it read the log again (I6). */
final class StatelessPart implements Part {
  private static final long MAX_FUEL = 50_000_000;
  private static final double HEAP_SHARE = 0.25;

  private final Planned planned;
  private final CommittedLog log;
  private final Unclaimed unclaimed;
  private final List<Integer> streams;
  private final Leash leash = new Leash(MAX_FUEL, HEAP_SHARE);
  private final Repeats repeats;
  private Derivation.Collector collector;
  private @Nullable Engine engine;

  StatelessPart(Planned planned, CommittedLog log, Unclaimed unclaimed) {
    this.unclaimed = unclaimed;
    this.planned = planned;
    this.log = log;
    streams = planned.streams();
    repeats = new Repeats(planned.plan().stages().getFirst());
    collector = new Derivation.Collector(planned);
    engine = Engines.create(planned.setup(0), this::collect);
  }

  @Override
  public Optional<Derivation> at(long position) {
    if (engine == null) {
      return Optional.empty();
    }

    if (!(log.read(position) instanceof Entry.Facts(int stream, var rows))
        || !streams.contains(stream)) {
      return Optional.of(Derivation.NOTHING);
    }
    Optional<Derivation> known = unclaimed.claim(planned.id(), position);
    if (known.isPresent()) {
      return known;
    }
    repeats.start(position);
    for (byte[] row : rows) {
      engine.fact(stream, row);
    }
    while (!leash.run(engine)) {
      leash.checkMemory(collector.bytes());
      if (leash.stopped().isPresent()) {
        engine = null;
        collector = new Derivation.Collector(planned);
        return Optional.empty();
      }
    }
    leash.rest();
    long bytes = collector.bytes();
    Derivation derived = collector.take();
    unclaimed.keep(planned.id(), position, derived, bytes);
    return Optional.of(derived);
  }

  private void collect(int send, Tuple tuple) {
    if (repeats.isNews(send, tuple.values())) {
      collector.accept(send, tuple);
    }
  }

  @Override
  public boolean work() {
    return false;
  }

  @Override
  public List<DepotClaim.Holding> holding() {
    return List.of();
  }

  @Override
  public Optional<String> suspended() {
    return leash.stopped();
  }
}
