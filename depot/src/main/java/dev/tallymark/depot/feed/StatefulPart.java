package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Blob;
import dev.tallymark.node.Host;
import dev.tallymark.node.Leash;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Joins, negation and counts within the depot. It reads the log once and keeps what it derives on
 * disk, by position. Neither that nor its checkpoint is replicated: the log gives both again.
 */
final class StatefulPart implements Part {
  private static final long WORK_A_TURN = 32_000;

  /**
   * Saving and restoring hold up the thread that acknowledges facts. Replaying the log does not.
   */
  private static final long MAX_SAVED_BYTES = 64 << 20;

  /**
   * The same goes for what follows from the static relations, which a restore works out at once.
   */
  private static final long MAX_SAVED_STATIC_WORK = 5_000_000;

  private static final int ENTRIES_A_TURN = 64;
  private static final long CHECKPOINT_MILLIS = 30_000;

  /** Answers wait for a close, and all depots close at once, so a checkpoint lets it pass. */
  private static final long AFTER_CLOSE_MILLIS = 300;

  private static final long NOT_DUE = Long.MAX_VALUE;

  private record Saved(long position, Engine engine) {}

  private final Planned planned;
  private final CommittedLog log;
  private final Host host;
  private final Alarm saving;
  private final Roster roster;
  private final Blob checkpoint;
  private final Berth berth;
  private final Leash leash;
  private final Derivation.Collector collector;
  private @Nullable Engine engine;
  private Cut cut;

  /** The entries before this one are evaluated. */
  private long position;

  private boolean withinEntry;
  private boolean started;
  private boolean slowToRestore;

  /** Nothing was derived from here on, so the disk need not be asked. */
  private long quietFrom;

  private long savedAt;
  private long saveAt = NOT_DUE;

  StatefulPart(Planned planned, CommittedLog log, Host host, String depot, Berth berth) {
    this.berth = berth;
    leash = berth.leash();
    saving = new Alarm(host.clock(), berth::wake);
    this.planned = planned;
    this.log = log;
    this.host = host;
    roster = new Roster(List.of(depot));
    collector = new Derivation.Collector(planned);
    checkpoint = new Blob(host.disk(), keyOf(planned.id()).octet(0).toBytes());
    Optional<Saved> saved = checkpoint.read(this::restore);
    position = saved.map(Saved::position).orElse(0L);
    quietFrom = position;
    savedAt = host.clock().steadyMillis();
    cut = cutOf(log.prefix(position).marks());
    saved.ifPresent(one -> leash.restored(one.engine.stateBytes()));
    engine =
        saved
            .map(Saved::engine)
            .or(() -> leash.create(planned.setup(0), leash.metered(collector)))
            .orElse(null);
    if (engine != null) {
      engine.advance(cut);
    }
  }

  /** Starts every key of one program. */
  static Out keyOf(long program) {
    return Space.FEED.key().fixed(program);
  }

  @Override
  public Optional<Derivation> at(long asked) {
    if (asked >= position) {
      return Optional.empty();
    }
    byte[] stored = asked >= quietFrom ? null : host.disk().get(keyAt(asked));
    return Optional.of(stored == null ? Derivation.NOTHING : Derivation.decode(stored));
  }

  @Override
  public void work() {
    if (engine != null && !withinEntry) {
      saveIfDue(engine);
    }

    long until = leash.work() + WORK_A_TURN;
    for (int i = 0;
        engine != null && hasWork() && i < ENTRIES_A_TURN && leash.work() < until;
        i++) {
      if (started && !withinEntry) {
        give(log.read(position), engine);
        withinEntry = true;
      }
      boolean done = leash.run(engine);
      leash.weigh(engine.stateBytes() + collector.bytes());
      if (done && started) {
        withinEntry = false;
        finishEntry(engine);
      } else if (done) {
        started = true;
        slowToRestore = leash.work() > MAX_SAVED_STATIC_WORK;
      }
    }

    if (leash.stopped().isPresent()) {
      engine = null;
      collector.take();
      leash.release();
    } else if (hasWork()) {
      berth.wake();
    }
  }

  @Override
  public List<DepotClaim.Holding> holding() {
    return engine == null
        ? List.of()
        : engine.holdups(cut).stream()
            .map(h -> new DepotClaim.Holding(planned.id(), h.stream(), h.needed()))
            .toList();
  }

  @Override
  public long undefinedResults() {
    return engine == null ? 0 : engine.undefinedResults();
  }

  @Override
  public Leash leash() {
    return leash;
  }

  private boolean hasWork() {
    return leash.stopped().isEmpty() && position < log.length();
  }

  private void give(Entry entry, Engine engine) {
    switch (entry) {
      case Entry.Facts(int stream, var rows) -> {
        leash.fed(rows.size());
        rows.forEach(row -> engine.fact(stream, row));
      }
      case Entry.Close(var marks) -> {
        cut = cutOf(marks);
        engine.advance(cut);
      }
      default -> {}
    }
  }

  private void finishEntry(Engine engine) {
    leash.rest();
    Derivation derived = collector.take();
    if (!derived.byShard().isEmpty()) {
      host.disk().write(new Batch().put(keyAt(position), derived.encode()));
      quietFrom = position + 1;
    }
    position++;
    long now = host.clock().steadyMillis();
    if (saveAt == NOT_DUE
        && now - savedAt >= CHECKPOINT_MILLIS
        && !slowToRestore
        && engine.stateBytes() <= MAX_SAVED_BYTES) {
      saveAt = log.read(position - 1) instanceof Entry.Close ? now + AFTER_CLOSE_MILLIS : now;
    }
    saveIfDue(engine);
  }

  private void saveIfDue(Engine engine) {
    if (host.clock().steadyMillis() < saveAt) {
      saving.by(saveAt);
    } else {
      saveAt = NOT_DUE;
      byte[] place = new Out().natural(position).fixed(log.prefix(position).digest()).toBytes();
      checkpoint.write(List.of(out -> out.write(place), engine::save));
      savedAt = host.clock().steadyMillis();
    }
  }

  private Saved restore(Iterator<InputStream> sections) throws IOException {
    var place = new In(sections.next().readAllBytes());
    long saved = place.natural();
    Invariant.check(
        saved <= log.length() && log.prefix(saved).digest() == place.fixed(),
        "what was committed stays in the log");
    return new Saved(
        saved, Engines.restore(planned.setup(0), leash.metered(collector), sections.next()));
  }

  private Cut cutOf(List<Mark> marks) {
    return new Cut(roster, marks.size(), Time.NEVER, (stream, _) -> marks.get(stream).through());
  }

  private byte[] keyAt(long entry) {
    return keyOf(planned.id()).octet(1).fixed(entry).toBytes();
  }
}
