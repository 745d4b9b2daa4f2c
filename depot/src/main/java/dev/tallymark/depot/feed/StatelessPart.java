package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Leash;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.DepotClaim;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Filters and projections. It keeps nothing: a slow receiver makes it read the log again (I6). An
 * entry is mostly evaluated at once, when it is asked for. One that takes long is left to {@link
 * #work}, because this is the thread that acknowledges facts.
 */
final class StatelessPart implements Part {
  private static final long WORK_A_TURN = 32_000;

  private static final long NONE = -1;

  private record Known(long position, Derivation derived, long bytes) {
    static final Known NOTHING = new Known(NONE, Derivation.NOTHING, 0);
  }

  private final long program;
  private final CommittedLog log;
  private final Unclaimed unclaimed;
  private final Berth berth;
  private final Leash leash;
  private final List<Integer> streams;
  private final Repeats repeats;
  private final Derivation.Collector collector;
  private @Nullable Engine engine;
  private long underWay = NONE;
  private long turn = NONE;
  private long workBeforeTurn;

  /** Kept apart, so that a twin elsewhere in the log cannot displace it before it is fetched. */
  private Known lastSlow = Known.NOTHING;

  // An entry that is read again is not counted again.
  private long undefined;
  private long undefinedBefore;
  private long countedThrough = NONE;

  StatelessPart(Planned planned, CommittedLog log, Unclaimed unclaimed, Berth berth) {
    program = planned.id();
    this.unclaimed = unclaimed;
    this.log = log;
    this.berth = berth;
    leash = berth.leash();
    streams = planned.streams();
    repeats = new Repeats(planned.plan().stages().getFirst());
    collector = new Derivation.Collector(planned);
    engine = leash.create(planned.setup(0), leash.metered(this::collect)).orElse(null);
  }

  @Override
  public Optional<Derivation> at(long position) {
    if (engine == null) {
      return Optional.empty();
    }
    if (position == lastSlow.position) {
      return Optional.of(lastSlow.derived);
    }
    if (!(log.read(position) instanceof Entry.Facts(int stream, var rows))
        || !streams.contains(stream)) {
      return Optional.of(Derivation.NOTHING);
    }
    Optional<Derivation> kept = unclaimed.claim(program, position);
    if (kept.isPresent()) {
      return kept;
    }
    if (underWay != NONE || !hasTime()) {
      berth.wake();
      return Optional.empty();
    }

    repeats.start(position);
    for (byte[] row : rows) {
      engine.fact(stream, row);
    }
    leash.fed(rows.size());
    underWay = position;
    Optional<Known> known = evaluate(engine);
    known.ifPresent(one -> unclaimed.keep(program, position, one.derived, one.bytes));
    return known.map(Known::derived);
  }

  @Override
  public void work() {
    if (leash.stopped().isPresent()) {
      engine = null;
      collector.take();
      lastSlow = Known.NOTHING;
      leash.release();
    } else if (engine != null && underWay != NONE) {
      evaluate(engine).ifPresent(known -> lastSlow = known);
    }
  }

  @Override
  public List<DepotClaim.Holding> holding() {
    return List.of();
  }

  @Override
  public long undefinedResults() {
    return undefined;
  }

  @Override
  public Leash leash() {
    return leash;
  }

  private Optional<Known> evaluate(Engine engine) {
    boolean done = false;
    while (!done && hasTime() && leash.stopped().isEmpty()) {
      done = leash.run(engine);
    }
    leash.weigh(engine.stateBytes() + collector.bytes() + lastSlow.bytes + repeats.bytes());
    if (!done) {
      berth.wake();
      return Optional.empty();
    }

    leash.rest();
    undefined += underWay > countedThrough ? engine.undefinedResults() - undefinedBefore : 0;
    undefinedBefore = engine.undefinedResults();
    countedThrough = Math.max(countedThrough, underWay);
    long bytes = collector.bytes();
    var known = new Known(underWay, collector.take(), bytes);
    underWay = NONE;
    return Optional.of(known);
  }

  private void collect(int send, Tuple tuple) {
    if (repeats.isNews(send, tuple.values())) {
      collector.accept(send, tuple);
    }
  }

  private boolean hasTime() {
    if (turn != berth.turn()) {
      turn = berth.turn();
      workBeforeTurn = leash.work();
    }
    return leash.work() - workBeforeTurn < WORK_A_TURN;
  }
}
