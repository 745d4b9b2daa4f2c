package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.FactDeadlines;
import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.SiteDeadlines;
import dev.tallymark.node.fleet.SiteDeadlines.Span;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Follows the log for the latest times that facts name beside their clocks, which the catalog must
 * have before those facts go. It reads nothing if no stream has such a column.
 */
final class DeadlineSurvey {
  private static final long WEIGHT_A_SLICE = 256 << 10;

  private record Column(int stream, int index) {}

  private final String depot;
  private final Log log;
  private final Streams streams;

  /** By the end of each step of the facts' clocks, since the last report. */
  private final SortedMap<Column, Long2LongRBTreeMap> latest =
      new TreeMap<>(Comparator.comparingInt(Column::stream).thenComparingInt(Column::index));

  /** Each report has all that is known, so one that the catalog has lost leaves no gap. */
  private SiteDeadlines told = SiteDeadlines.NONE;

  private long position = -1;

  /** The retention whose steps those are. */
  private long keptMillis;

  DeadlineSurvey(String depot, Log log, Streams streams) {
    this.depot = depot;
    this.log = log;
    this.streams = streams;
  }

  /** Reads a slice of the log, and says whether that was all. */
  boolean proceed(Fleet fleet, long millis) {
    if (surveyedStreams().findAny().isEmpty()) {
      return true;
    }
    if (position < log.start() || millis != keptMillis) {
      keptMillis = millis;
      latest.clear();
      told = told.and(known(fleet), fleet.retention().expiredThrough());
      position = firstUntold();
    }
    for (long weight = 0; weight < WEIGHT_A_SLICE && position < log.committed(); ) {
      Entry entry = log.read(position++);
      weight += Entries.weight(entry);
      if ((entry instanceof Entry.Carried again ? again.facts() : entry)
          instanceof Entry.Facts(int stream, List<byte[]> rows)) {
        columnsOf(stream).forEach(index -> note(new Column(stream, index), rows));
      }
    }
    return position == log.committed();
  }

  /** Whether the catalog knows of the closed facts up to this clock. */
  boolean isReportedThrough(long through, Fleet fleet) {
    List<Mark> marks = log.prefix(log.committed()).marks();
    return surveyedStreams()
        .allMatch(
            stream ->
                known(fleet).surveyed(stream)
                    >= Math.min(through, Mark.of(marks, stream).through()));
  }

  /**
   * Once it has read all: a report, if the catalog's is half as old as facts get, or the depot has
   * closed ahead and may be switched off.
   *
   * @param now the time that a depot's closes have reached unless they are ahead
   */
  Optional<Change.ReportDeadlines> report(Fleet fleet, long now) {
    SiteDeadlines known = known(fleet);
    List<Mark> marks = log.prefix(log.committed()).marks();
    List<Long> closed = streams.all().stream().map(one -> Mark.of(marks, one).through()).toList();
    long expiring = fleet.retention().expiredThrough();
    if (surveyedStreams()
        .noneMatch(one -> isDue(known.surveyed(one), closed.get(one), now, expiring))) {
      return Optional.empty();
    }
    var spans = new ArrayList<>(goneUntold());
    long step = Reaper.step(keptMillis);
    latest.forEach(
        (column, byStep) -> {
          Long2LongSortedMap begun =
              byStep.headMap(Saturating.add(closed.get(column.stream), step));
          begun.forEach(
              (end, time) ->
                  spans.add(new Span(column.stream, column.index, end - step, end, time)));
          begun.clear();
        });
    spans.removeIf(span -> span.latest() <= span.after());
    told = told.and(new SiteDeadlines(closed, spans), expiring);
    return Optional.of(new Change.ReportDeadlines(depot, told));
  }

  private boolean isDue(long reported, long closed, long now, long expiring) {
    return reported < closed
        && (closed > now || reported < closed - keptMillis / 2 || reported < expiring);
  }

  /** An earlier build, or a catalog that has lost changes, may have let facts go without a word. */
  private List<Span> goneUntold() {
    var spans = new ArrayList<Span>();
    List<Long> gone = log.base().facts();
    long through = log.base().through();
    for (int stream = 0; stream < gone.size(); stream++) {
      long reported = told.surveyed(stream);
      if (gone.get(stream) > 0 && reported < Math.min(through, forgotten(stream))) {
        for (int index : columnsOf(stream)) {
          spans.add(new Span(stream, index, reported, through, Time.FOR_EVER));
        }
      }
    }
    return spans;
  }

  private long forgotten(int stream) {
    List<Long> all = log.base().forgotten();
    return stream < all.size() ? all.get(stream) : Time.FOR_EVER;
  }

  private void note(Column column, List<byte[]> rows) {
    Long2LongRBTreeMap byStep = latest.computeIfAbsent(column, _ -> new Long2LongRBTreeMap());
    long step = Reaper.step(keptMillis);
    for (byte[] row : rows) {
      if (Streams.hasColumn(row, column.index)) {
        long end = Reaper.floorToStep(streams.clock(column.stream, row) + step - 1, keptMillis);
        byStep.mergeLong(end, Values.number(row, column.index), Math::max);
      }
    }
  }

  /** No entry before it has a fact that the reports so far lack. */
  private long firstUntold() {
    long reported = surveyedStreams().mapToLong(told::surveyed).min().orElseThrow();
    long low = log.start();
    for (long high = log.committed(); low < high; ) {
      long middle = (low + high + 1) / 2;
      if (log.newest(middle) <= reported) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private SiteDeadlines known(Fleet fleet) {
    return requireNonNull(fleet.sites().get(depot)).status().history().deadlines();
  }

  private IntStream surveyedStreams() {
    return IntStream.range(0, streams.count()).filter(stream -> !columnsOf(stream).isEmpty());
  }

  private List<Integer> columnsOf(int stream) {
    Schema schema = streams.known().newest();
    return FactDeadlines.columnsOf(schema, stream);
  }
}
