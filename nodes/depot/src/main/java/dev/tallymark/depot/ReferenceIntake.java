package dev.tallymark.depot;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Decides what a call adds to the office's log. A key has at most one change at any time, so every
 * read of it has one answer. Like {@link Intake}, it goes by the whole log, committed or not.
 */
final class ReferenceIntake {
  /** The claims that hold back every close of their reference have names that begin so. */
  static final String SNAPSHOT_CLAIM = "snapshot/";

  private static final long LAST_CLOCK = -Reference.BEGINNING;

  private record Key(int stream, ByteBuffer values) {}

  private record Slot(Key key, long clock) {}

  private final Log log;
  private final Streams streams;
  private final ReferenceIndex index;
  private final BooleanSupplier closesByClock;

  /** For keys that keep changing, a clock below which all that are not closed are taken. */
  private final Map<Key, Long> takenBelow = new HashMap<>();

  ReferenceIntake(Log log, BooleanSupplier closesByClock) {
    this.log = log;
    this.closesByClock = closesByClock;
    streams = log.streams();
    index = log.index().references();
  }

  /** {@code latest} bounds the clocks of new rows. */
  Intake.Decision append(Request.Append call, long latest, long salt) {
    if (!streams.isReference(call.stream())) {
      return refusal(new Depot.Refused("the office takes only references"));
    }
    List<ReferenceRow> given =
        call.rows().stream().map(streams.referenceRows(call.stream())).toList();
    var lines = new Lines(call.stream(), latest, index.mayHaveAnyKeyOf(call.stream(), given));
    given.forEach(lines::take);
    if (!lines.conflicts.isEmpty()) {
      return refusal(new Depot.Conflict(lines.conflicts));
    } else if (!lines.late.isEmpty()) {
      return refusal(new Depot.Late(lines.late));
    } else if (!lines.farAhead.isEmpty()) {
      return refusal(new Depot.FarAhead(lines.farAhead, latest));
    }
    takenBelow.putAll(lines.busy);
    List<byte[]> stored =
        streams.stored(
            call.stream(), lines.fresh.values().stream().map(ReferenceRow::encode).toList());
    return new Intake.Decision(
        stored.isEmpty()
            ? List.of()
            : List.of(new Entry.Facts(call.stream(), FactBatch.of(stored).salted(salt))),
        new Depot.Acked(call.rows().size(), List.of()));
  }

  private static Intake.Decision refusal(Depot.Reply reply) {
    return new Intake.Decision(List.of(), reply);
  }

  /** What becomes of the lines of one call, in their order. */
  private final class Lines {
    final Map<Slot, ReferenceRow> fresh = new LinkedHashMap<>();
    final Map<Key, Long> busy = new HashMap<>();
    final List<Integer> conflicts = new ArrayList<>();
    final List<Integer> late = new ArrayList<>();
    final List<Integer> farAhead = new ArrayList<>();

    private final Map<Key, Long> latestFresh = new HashMap<>();
    private final int stream;
    private final long closed;
    private final long latest;
    private final Function<byte[], ReferenceRow> reader;
    private int line = -1;

    /** If not, the log has no change of any of the call's keys, and is not asked. */
    private final boolean mayBeLogged;

    Lines(int stream, long latest, boolean mayBeLogged) {
      this.mayBeLogged = mayBeLogged;
      this.stream = stream;
      this.latest = latest;
      closed = Mark.of(log.marks(), stream).through();
      reader = streams.referenceRows(stream);
    }

    void take(ReferenceRow row) {
      line++;
      var key = new Key(stream, ByteBuffer.wrap(row.key()));
      if (row.clock() >= ReferenceRow.UNSTAMPED_AFTER_ALL) {
        takeUnstamped(key, row);
      } else if (held(key, row.clock()).orElse(null) instanceof ReferenceRow other) {
        if (!other.saysTheSameAs(row)) {
          conflicts.add(line);
        }
      } else if (row.clock() <= closed) {
        late.add(line);
      } else if (row.clock() > latest) {
        farAhead.add(line);
      } else {
        add(key, row);
      }
    }

    private void takeUnstamped(Key key, ReferenceRow row) {
      if (mayBeLogged && index.hasRequest(stream, row)) {
        return;
      }
      long first = ReferenceRow.firstOpen(closed);
      long clock =
          first > LAST_CLOCK
              ? first
              : row.clock() == ReferenceRow.UNSTAMPED
                  ? firstFree(key, first)
                  : afterAll(key, first);
      if (clock > LAST_CLOCK) {
        late.add(line);
      } else {
        add(key, row.with(row.reference().clock(), clock));
      }
    }

    /** Closes only rise, so this is later than every stamp that the key has had. */
    private long firstFree(Key key, long first) {
      long clock = Math.max(first, busy.getOrDefault(key, takenBelow.getOrDefault(key, first)));
      while (held(key, clock).isPresent()) {
        clock++;
      }
      if (clock > first + 1) {
        busy.put(key, clock + 1);
      }
      return clock;
    }

    private long afterAll(Key key, long first) {
      long logged =
          mayBeLogged
              ? index.latestFrom(stream, key.values.array(), first).orElse(first - 1)
              : first - 1;
      return Math.max(logged, latestFresh.getOrDefault(key, logged)) + 1;
    }

    private Optional<ReferenceRow> held(Key key, long clock) {
      return Optional.ofNullable(fresh.get(new Slot(key, clock)))
          .or(
              () ->
                  mayBeLogged
                      ? index.find(stream, key.values.array(), clock).map(reader)
                      : Optional.empty());
    }

    private void add(Key key, ReferenceRow row) {
      fresh.put(new Slot(key, row.clock()), row);
      latestFresh.merge(key, row.clock(), Math::max);
    }
  }

  /**
   * Those of some streams that a close is to move. The office closes nothing but references, so one
   * that is added to the schema begins open: see {@link Mark#of}. On a wall clock, a reference
   * stays so until a close names it, which says that its first snapshot is whole.
   */
  List<Integer> closable(List<Integer> named, long through) {
    takenBelow.clear();
    boolean all = named.equals(Depot.ALL_STREAMS);
    boolean onlyLoaded = all && through != Time.FOR_EVER && closesByClock.getAsBoolean();
    return (all ? streams.all() : named)
        .stream()
            .filter(stream -> streams.isReference(stream) && !Streams.isCompanion(stream))
            .filter(stream -> !onlyLoaded || Mark.of(log.marks(), stream).through() != Time.NEVER)
            .toList();
  }

  /** No close passes a snapshot that is under way, so no answer rests on a part of one. */
  boolean isHeld(int stream, SourceState sources) {
    String name = streams.known().newest().streams().get(stream).name();
    return sources.claims().entrySet().stream()
        .anyMatch(
            claim ->
                claim.getKey().startsWith(SNAPSHOT_CLAIM)
                    && claim.getValue().stream().equals(name));
  }
}
