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
  private static final long MAX_FUEL = 200_000_000;
  private static final double HEAP_SHARE = 0.25;
  private static final int ENTRIES_A_TURN = 64;
  private static final long CHECKPOINT_MILLIS = 30_000;

  /** Answers wait for a close, and all depots close at once, so a checkpoint lets it pass. */
  private static final long AFTER_CLOSE_MILLIS = 300;

  private static final long NOT_DUE = Long.MAX_VALUE;

  private record Saved(long position, Engine engine) {}

  private final Planned planned;
  private final CommittedLog log;
  private final Host host;
  private final Alarm turn;
  private final Roster roster;
  private final Blob checkpoint;
  private final Leash leash = new Leash(MAX_FUEL, HEAP_SHARE);
  private final Derivation.Collector collector;
  private @Nullable Engine engine;
  private Cut cut;

  /** The entries before this one are evaluated. */
  private long position;

  private boolean withinEntry;

  /** Nothing was derived from here on, so the disk need not be asked. */
  private long quietFrom;

  private long savedAt;
  private long saveAt = NOT_DUE;

  /** {@code turn} leads to another call of {@link #work}. */
  StatefulPart(Planned planned, CommittedLog log, Host host, String depot, Alarm turn) {
    this.turn = turn;
    this.planned = planned;
    this.log = log;
    this.host = host;
    roster = new Roster(List.of(depot));
    collector = new Derivation.Collector(planned);
    checkpoint = new Blob(host.disk(), keyOf(planned.id()).octet(0).toBytes());
    Saved saved =
        checkpoint
            .read(this::restore)
            .orElseGet(() -> new Saved(0, Engines.create(planned.setup(0), collector)));
    position = saved.position;
    quietFrom = position;
    savedAt = host.clock().steadyMillis();
    cut = cutOf(log.prefix(position).marks());
    engine = saved.engine;
    engine.advance(cut);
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
  public boolean work() {
    if (engine != null && !withinEntry) {
      saveIfDue(engine);
    }
    for (int i = 0; engine != null && i < ENTRIES_A_TURN && position < log.length(); i++) {
      if (!withinEntry) {
        give(log.read(position), engine);
      }
      withinEntry = !leash.run(engine);
      leash.checkMemory(collector.bytes());
      if (leash.stopped().isPresent()) {
        engine = null;
        collector.take();
      } else if (withinEntry) {
        return true;
      } else {
        finishEntry(engine);
      }
    }
    return engine != null && position < log.length();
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
  public Optional<String> suspended() {
    return leash.stopped();
  }

  private void give(Entry entry, Engine engine) {
    switch (entry) {
      case Entry.Facts(int stream, var rows) -> rows.forEach(row -> engine.fact(stream, row));
      case Entry.Close(var marks) -> {
        cut = cutOf(marks);
        engine.advance(cut);
      }
      case Entry.Join _ -> {}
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
    if (saveAt == NOT_DUE && now - savedAt >= CHECKPOINT_MILLIS) {
      saveAt = log.read(position - 1) instanceof Entry.Close ? now + AFTER_CLOSE_MILLIS : now;
    }
    saveIfDue(engine);
  }

  private void saveIfDue(Engine engine) {
    if (host.clock().steadyMillis() < saveAt) {
      turn.by(saveAt);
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
    return new Saved(saved, Engines.restore(planned.setup(0), collector, sections.next()));
  }

  private Cut cutOf(List<Mark> marks) {
    return new Cut(roster, marks.size(), Time.NEVER, (stream, _) -> marks.get(stream).through());
  }

  private byte[] keyAt(long entry) {
    return keyOf(planned.id()).octet(1).fixed(entry).toBytes();
  }
}
