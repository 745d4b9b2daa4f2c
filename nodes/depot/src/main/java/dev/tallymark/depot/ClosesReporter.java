package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.EndedFacts;
import dev.tallymark.node.fleet.SiteCloses;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Tells the catalog of the depot's committed closes, where the other depots must go by them. */
final class ClosesReporter {
  private static final long RETRY_MILLIS = 2_000;

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final PlayedTraffic playedTraffic;
  private boolean reportingEnds;

  /** By stream, the last close of this session that a caller made without saying `ahead`. */
  private final Map<Integer, Long> plainCloses = new HashMap<>();

  ClosesReporter(String depot, Catalog catalog, Log log, Lead lead) {
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    playedTraffic = new PlayedTraffic(catalog, log, lead);
  }

  String depot() {
    return depot;
  }

  /** What the catalog has. */
  SiteCloses known() {
    return requireNonNull(catalog.current().sites().get(depot)).status().closes();
  }

  /** To be called before these marks are in the log. */
  void notePlainClose(List<Mark> marks) {
    List<Mark> before = log.marks();
    for (int stream = 0; stream < marks.size(); stream++) {
      long through = marks.get(stream).through();
      if (through > Mark.of(before, stream).through() && through != Time.FOR_EVER) {
        plainCloses.put(stream, through);
      }
    }
  }

  Change.ReportCloses report() {
    List<Mark> marks = log.prefix(log.committed()).marks();
    List<Integer> ended = endedStreams(marks);
    boolean hasLeft = !marks.isEmpty() && ended.size() == marks.size();
    long least = log.index().newestClock() == Time.NEVER ? Time.NEVER : SiteCloses.ONLY_FACTS;
    long through = hasLeft ? Time.FOR_EVER : Math.max(least, leastFinite(marks));
    long plain =
        finiteStreams(marks)
            .mapToLong(
                stream ->
                    Math.min(
                        marks.get(stream).through(), plainCloses.getOrDefault(stream, Time.NEVER)))
            .min()
            .orElse(Time.NEVER);
    long played = playedTraffic.isAllItHasHad() ? plain : Time.NEVER;
    return new Change.ReportCloses(
        depot, new SiteCloses(through, ended, true, plain, log.index().newestClock(), played));
  }

  static List<Integer> endedStreams(List<Mark> marks) {
    return IntStream.range(0, marks.size())
        .filter(stream -> marks.get(stream).through() == Time.FOR_EVER)
        .boxed()
        .toList();
  }

  /**
   * Of the streams that have been closed, and not for ever. A close of all streams also moves those
   * that no later close may name: a reference, and a companion with no facts. They have no say.
   */
  long leastFinite(List<Mark> marks) {
    return finiteStreams(marks)
        .mapToLong(stream -> marks.get(stream).through())
        .min()
        .orElse(Time.NEVER);
  }

  private IntStream finiteStreams(List<Mark> marks) {
    return IntStream.range(0, marks.size())
        .filter(stream -> marks.get(stream).through() != Time.FOR_EVER)
        .filter(stream -> marks.get(stream).through() > Time.NEVER / 2)
        .filter(stream -> depot.equals(Reference.OFFICE) || !isUnused(stream, marks.get(stream)));
  }

  private boolean isUnused(int stream, Mark mark) {
    Streams streams = log.streams();
    return mark.count() == 0
        && (Streams.isCompanion(stream)
            || (stream < streams.count() && streams.isReference(stream)));
  }

  /** Reports until the catalog knows each stream that is closed for ever, or this session ends. */
  void reportEnds() {
    Change.ReportCloses report = report();
    List<Integer> ended = report.closes().endedStreams();
    boolean knowsTheirFacts =
        requireNonNull(catalog.current().sites().get(depot)).status().history().knowsEndOf(ended);
    if (!reportingEnds && !(knowsTheirFacts && known().endedStreams().containsAll(ended))) {
      reportingEnds = true;
      var facts = new EndedFacts(ended, log.newest(log.committed()));
      catalog.propose(new Change.ReportEndedFacts(depot, facts), _ -> {});
      catalog.propose(
          report,
          _ ->
              lead.later(
                  RETRY_MILLIS,
                  () -> {
                    reportingEnds = false;
                    reportEnds();
                  }));
    }
  }
}
