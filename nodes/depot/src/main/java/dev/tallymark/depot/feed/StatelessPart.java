package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Form;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.RunawayGuard;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An extract that is too heavy to share, evaluated for one program and under its runaway guard. It
 * keeps nothing: a slow receiver makes it read the log again (I6). An entry that takes long is left
 * to {@link #work}, because the lane's other programs share this thread.
 */
final class StatelessPart {
  private static final long WORK_A_TURN = 32_000;
  private static final long NONE = -1;

  /** An engine is quickly made again, compared with the evaluation of an entry of this size. */
  private static final long LARGE_ENTRY_BYTES = 32 << 10;

  private record Known(long position, Derivation derived, long bytes) {
    static final Known NOTHING = new Known(NONE, Derivation.NOTHING, 0);
  }

  private final Works works;
  private final Form form;
  private final LoneEntries entries;
  private final Unclaimed unclaimed;
  private final PartContext context;
  private final RunawayGuard guard;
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

  private boolean lastSlowIsAwaited;
  private long newEngineBytes;
  private boolean hasGrown;

  StatelessPart(Works works, Form form, int send, PartContext context, LoneEntries entries) {
    this.works = works;
    this.form = form;
    this.entries = entries;
    unclaimed = works.unclaimed();
    this.context = context;
    guard = context.guard();
    Fitting fitting = works.fit(form);
    repeats = new Repeats(fitting.stage(), works.room());
    collector = new Derivation.Collector(context.id(), List.of(send), fitting.stage(), works);
    undefined = new Undefined(works);
    makeEngine(fitting);
  }

  /** Empty if that is not known yet, or never will be. */
  Optional<Derivation> at(long position, Entry.Facts entry, Fuel fuel) {
    if (engine == null && guard.stopped().isPresent()) {
      return Optional.empty();
    }
    if (position == lastSlow.position) {
      lastSlowIsAwaited = false;
      return Optional.of(lastSlow.derived);
    }
    if (unclaimed.claim(this, position) instanceof Derivation kept) {
      return Optional.of(kept);
    }
    if (underWay != null || !hasTime() || !entries.admitAnother()) {
      context.wake();
      return Optional.empty();
    }
    if (engine == null) {
      makeEngine(works.fit(form));
    }
    if (engine == null) {
      return Optional.empty();
    }

    long entryBytes = entry.rows().stream().mapToLong(row -> row.length).sum();
    hasGrown |= entryBytes > Math.max(LARGE_ENTRY_BYTES, newEngineBytes);
    entries.begun(this, guard, entryBytes);
    underWay = new Repeats.Reading(position);
    for (byte[] row : entry.rows()) {
      engine.fact(entry.stream(), row);
    }
    guard.fed(RunawayGuard.inputsIn(entry.rows()));
    long before = guard.work();
    Optional<Known> known = evaluate(engine);
    fuel.spend(guard.work() - before);
    known.ifPresent(one -> unclaimed.keep(this, position, one.derived, one.bytes));
    return known.map(Known::derived);
  }

  /** Works for a while. If there is more to do, it asks its context to wake it again. */
  void work() {
    if (engine != null && underWay != null) {
      evaluate(engine).ifPresent(this::keepSlow);
    }
  }

  /** Whether it has nothing under way, and nothing that a twin has yet to come for. */
  boolean isIdle() {
    return underWay == null && !lastSlowIsAwaited;
  }

  /** Whether an entry has made its engine much larger than a new one. */
  boolean hasGrown() {
    return hasGrown;
  }

  /** Only while it is idle. It makes another engine when it next needs one. */
  void shed() {
    if (lastSlow.position != NONE) {
      unclaimed.keep(this, lastSlow.position, lastSlow.derived, lastSlow.bytes);
    }
    drop();
  }

  void drop() {
    entries.ended(this);
    hasGrown = false;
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

  private void makeEngine(Fitting fitting) {
    engine =
        guard
            .create(works.setup(fitting, context.since()), guard.metered(this::collect))
            .orElse(null);
    newEngineBytes = engine == null ? 0 : engine.stateBytes();
    undefinedBefore = 0;
  }

  private void keepSlow(Known known) {
    lastSlow = known;
    lastSlowIsAwaited = true;
  }

  private Optional<Known> evaluate(Engine engine) {
    boolean done = false;
    while (!done && hasTime() && guard.stopped().isEmpty()) {
      done = guard.run(engine);
    }
    context.weigh();
    if (!done) {
      context.wake();
      return Optional.empty();
    }
    guard.rest();
    long position = requireNonNull(underWay).position();
    undefined.add(position, engine.undefinedResults() - undefinedBefore);
    undefinedBefore = engine.undefinedResults();
    long bytes = collector.bytes();
    underWay = null;
    entries.ended(this);
    return Optional.of(new Known(position, collector.take(), bytes));
  }

  private void collect(int send, Tuple tuple) {
    if (repeats.isNews(requireNonNull(underWay), tuple, context.since())) {
      collector.accept(send, tuple);
    }
  }

  private boolean hasTime() {
    if (turn != context.turn()) {
      turn = context.turn();
      workBeforeTurn = guard.work();
    }
    return guard.work() - workBeforeTurn < WORK_A_TURN;
  }
}
