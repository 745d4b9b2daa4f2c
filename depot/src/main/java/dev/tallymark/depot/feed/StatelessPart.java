package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Form;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Leash;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An extract that is too heavy to share, evaluated for one program and on its leash. It keeps
 * nothing: a slow receiver makes it read the log again (I6). An entry that takes long is left to
 * {@link #work}, because the lane's other programs share this thread.
 */
final class StatelessPart {
  private static final long WORK_A_TURN = 32_000;
  private static final long NONE = -1;

  private record Known(long position, Derivation derived, long bytes) {
    static final Known NOTHING = new Known(NONE, Derivation.NOTHING, 0);
  }

  private final Unclaimed unclaimed;
  private final Berth berth;
  private final Leash leash;
  private final Repeats repeats;
  private final Derivation.Collector collector;
  private final Undefined undefined;
  private @Nullable Engine engine;
  private Repeats.@Nullable Reading underWay;
  private long turn = NONE;
  private long workBeforeTurn;
  private long undefinedBefore;

  /** Kept apart, so that a twin elsewhere in the log cannot displace it before it is fetched. */
  private Known lastSlow = Known.NOTHING;

  StatelessPart(Works works, Form form, int send, Berth berth) {
    unclaimed = works.unclaimed();
    this.berth = berth;
    leash = berth.leash();
    Fitting fitting = works.fit(form);
    repeats = new Repeats(fitting.stage(), works.room());
    collector = new Derivation.Collector(berth.id(), List.of(send), fitting.stage(), works);
    undefined = new Undefined(works.log().length());
    engine =
        leash
            .create(works.setup(fitting, berth.since()), leash.metered(this::collect))
            .orElse(null);
  }

  /** Empty if that is not known yet, or never will be. */
  Optional<Derivation> at(long position, Entry.Facts entry, Fuel fuel) {
    if (engine == null) {
      return Optional.empty();
    }
    if (position == lastSlow.position) {
      return Optional.of(lastSlow.derived);
    }
    if (unclaimed.claim(this, position) instanceof Derivation kept) {
      return Optional.of(kept);
    }
    if (underWay != null || !hasTime()) {
      berth.wake();
      return Optional.empty();
    }

    underWay = new Repeats.Reading(position);
    for (byte[] row : entry.rows()) {
      engine.fact(entry.stream(), row);
    }
    leash.fed(Leash.inputsIn(entry.rows()));
    long before = leash.work();
    Optional<Known> known = evaluate(engine);
    fuel.spend(leash.work() - before);
    known.ifPresent(one -> unclaimed.keep(this, position, one.derived, one.bytes));
    return known.map(Known::derived);
  }

  /** Works for a while. If there is more to do, it asks its berth to wake it again. */
  void work() {
    if (engine != null && underWay != null) {
      evaluate(engine).ifPresent(known -> lastSlow = known);
    }
  }

  void drop() {
    engine = null;
    collector.take();
    repeats.forget();
    lastSlow = Known.NOTHING;
  }

  long bytes() {
    return (engine == null ? 0 : engine.stateBytes()) + collector.bytes() + lastSlow.bytes;
  }

  long undefinedResults() {
    return undefined.count();
  }

  private Optional<Known> evaluate(Engine engine) {
    boolean done = false;
    while (!done && hasTime() && leash.stopped().isEmpty()) {
      done = leash.run(engine);
    }
    berth.weigh();
    if (!done) {
      berth.wake();
      return Optional.empty();
    }
    leash.rest();
    long position = requireNonNull(underWay).position();
    undefined.add(position, engine.undefinedResults() - undefinedBefore);
    undefinedBefore = engine.undefinedResults();
    long bytes = collector.bytes();
    underWay = null;
    return Optional.of(new Known(position, collector.take(), bytes));
  }

  private void collect(int send, Tuple tuple) {
    if (repeats.isNews(requireNonNull(underWay), tuple, berth.since())) {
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
