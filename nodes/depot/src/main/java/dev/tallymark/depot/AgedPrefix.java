package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.FactIdentity;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the longest prefix of the log that is closed and no later than a time, a slice at a time.
 *
 * <p>A scanner with a wrong clock can send a fact of the year 2099, which would keep all that comes
 * after it. So facts that are not closed yet are carried on to the log's end, a few or one entry at
 * a time. That is safe because no close before their new place covers them.
 */
final class AgedPrefix implements Reaper.Ripe {
  private static final long WEIGHT_A_SLICE = 256 << 10;
  private static final long MAX_CARRIED_WEIGHT = 256 << 10;

  private final Log log;
  private final Streams streams;
  private final long through;
  private final List<Long> facts;
  private final SortedMap<Integer, List<byte[]>> carried = new TreeMap<>();
  private final Map<Integer, List<FactIdentity>> carriedIdentities = new HashMap<>();
  private long carriedWeight;
  private long end;
  private boolean worthwhile;
  private boolean done;

  /** Once it can carry no more, how far it has looked for something that is due behind its end. */
  private OptionalLong lookedBeyond = OptionalLong.empty();

  AgedPrefix(Log log, Streams streams, long through) {
    this.log = log;
    this.streams = streams;
    this.through = through;
    facts = new ArrayList<>(log.base().facts());
    end = log.start();
  }

  long through() {
    return through;
  }

  /** The position that the log would start at. */
  @Override
  public boolean concerns(Deployment program, Readers readers) {
    return program.since() <= through;
  }

  @Override
  public long end() {
    return end;
  }

  boolean isDone() {
    return done;
  }

  /** Not if it has only what an earlier expiry wrote, or expiry would never come to rest. */
  boolean isWorthwhile() {
    return worthwhile;
  }

  /** Whether it ends only because it can carry no more. */
  boolean isFull() {
    return lookedBeyond.isPresent();
  }

  void proceed() {
    List<Mark> marks = log.prefix(log.committed()).marks();
    for (long weight = 0; weight < WEIGHT_A_SLICE && !done; ) {
      if (isFull()) {
        weight += lookBeyond(lookedBeyond.getAsLong(), marks);
      } else if (end < log.committed() && takes(log.read(end), marks)) {
        weight += Entries.weight(log.read(end++));
      } else {
        done = !isFull();
      }
    }
  }

  /** Carrying the same facts again is worthwhile if they stand in front of others that are due. */
  private long lookBeyond(long position, List<Mark> marks) {
    done =
        worthwhile || position == log.committed() || log.prefix(position + 1).horizon() > through;
    if (done) {
      return 0;
    }
    Entry entry = log.read(position);
    if ((entry instanceof Entry.Carried again ? again.facts() : entry)
        instanceof Entry.Facts taken) {
      done =
          taken.rows().stream()
              .anyMatch(
                  row ->
                      isClosed(taken.stream(), row, marks) && !isDue(taken.stream(), row, marks));
      worthwhile =
          !done && taken.rows().stream().anyMatch(row -> isDue(taken.stream(), row, marks));
    }
    lookedBeyond = OptionalLong.of(position + 1);
    return Entries.weight(entry);
  }

  /** Whether a fact that it would carry has been closed meanwhile. */
  boolean isOvertaken() {
    List<Mark> marks = log.marks();
    return carried.entrySet().stream()
        .anyMatch(
            rows -> rows.getValue().stream().anyMatch(row -> isClosed(rows.getKey(), row, marks)));
  }

  /** They are appended, and committed, all together. */
  List<Entry> entries(long salt) {
    var entries = new ArrayList<Entry>();
    carried.forEach(
        (stream, rows) -> {
          List<FactIdentity> identities = requireNonNull(carriedIdentities.get(stream));
          entries.add(
              new Entry.Carried(
                  new Entry.Facts(
                      stream, FactBatch.of(rows).salted(salt).identifiedAs(identities))));
        });
    List<Long> forgotten = log.marks().stream().map(m -> Math.min(m.through(), through)).toList();
    entries.add(new Entry.Expire(end, through, forgotten, facts, !carried.isEmpty()));
    return entries;
  }

  private boolean takes(Entry entry, List<Mark> marks) {
    switch (entry) {
      case Entry.Facts taken -> {
        if (!takes(taken, marks)) {
          return false;
        }
        while (facts.size() <= taken.stream()) {
          facts.add(0L);
        }
        facts.set(taken.stream(), facts.get(taken.stream()) + taken.rows().size());
      }
      case Entry.Close _ -> {
        if (log.prefix(end + 1).horizon() > through) {
          return false;
        }
      }
      case Entry.Carried(Entry.Facts again) -> {
        worthwhile |= again.rows().stream().allMatch(row -> isDue(again.stream(), row, marks));
        return takes(again, marks);
      }
      case Entry.RosterNews _,
          Entry.SchemaNews _,
          Entry.ClockSetting _,
          Entry.Receipt _,
          Entry.Sources _,
          Entry.State _,
          Entry.Kept _,
          Entry.PurgeBegun _,
          Entry.StandIn _,
          Entry.OpenChanges _,
          Entry.Freeze _,
          Entry.Expire _ -> {
        return true;
      }
    }
    worthwhile = true;
    return true;
  }

  private boolean takes(Entry.Facts entry, List<Mark> marks) {
    int stream = entry.stream();
    FactBatch rows = FactBatch.of(entry.rows());
    List<Integer> undue =
        IntStream.range(0, rows.size())
            .filter(row -> !isDue(stream, rows.get(row), marks))
            .boxed()
            .toList();
    List<byte[]> kept = undue.stream().map(rows::get).toList();
    if (kept.isEmpty()) {
      return true;
    }
    if (kept.stream().anyMatch(row -> isClosed(stream, row, marks))) {
      return false;
    }
    if (carriedWeight > 0 && carriedWeight + Entries.weight(kept) > MAX_CARRIED_WEIGHT) {
      lookedBeyond = OptionalLong.of(end);
      return false;
    }
    carriedWeight += Entries.weight(kept);
    carried.computeIfAbsent(stream, _ -> new ArrayList<>()).addAll(kept);
    carriedIdentities
        .computeIfAbsent(stream, _ -> new ArrayList<>())
        .addAll(undue.stream().map(row -> rows.identity(end, row)).toList());
    return true;
  }

  private boolean isDue(int stream, byte[] row, List<Mark> marks) {
    return streams.clock(stream, row) <= Math.min(through, Mark.of(marks, stream).through());
  }

  private boolean isClosed(int stream, byte[] row, List<Mark> marks) {
    return streams.clock(stream, row) <= Mark.of(marks, stream).through();
  }
}
