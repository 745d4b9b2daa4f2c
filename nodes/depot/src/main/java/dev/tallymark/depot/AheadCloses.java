package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.Saved;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a close ahead of the clock outlasts the depot's being switched off. Any other
 * close can be asked for again. This one must be in the catalog, for programs that are added
 * meanwhile, and in every twin's checkpoint, for twins that restart.
 */
final class AheadCloses {
  /** Within the time for which a call is kept. */
  private static final long PATIENCE_MILLIS = 3_000;

  private static final long LOOK_MILLIS = 100;

  /** A depot that is switched off without its promise only holds up changes after a restart. */
  private static final long PROMISE_MILLIS = 1_500;

  private static final long INQUIRY_MILLIS = 500;
  private static final long MOST_ENTRIES_READ = 1_000;

  /** A call for the same close that comes so soon after a "no" goes on with the same wait. */
  private static final long REPEAT_MILLIS = 10_000;

  /** {@code version} is that of the catalog when the first of its calls came. */
  private record Attempt(long through, long version) {}

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Streams streams;
  private final Lead lead;
  private final Function<Lane, Readers> lanes;
  private final PausePromise pause;
  private @Nullable Attempt unconfirmed;
  private long calls;
  private boolean recordingDeparture;

  AheadCloses(
      String depot,
      Catalog catalog,
      Log log,
      Streams streams,
      Lead lead,
      Function<Lane, Readers> lanes,
      PausePromise pause) {
    this.pause = pause;
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.streams = streams;
    this.lead = lead;
    this.lanes = lanes;
  }

  /** To be called once the close is committed. It says whether the fleet has saved it in time. */
  void publish(long through, Consumer<Boolean> done) {
    ClosedAhead ahead = summary(through);
    catalog.propose(new Change.CloseAhead(depot, ahead), _ -> {});
    long version = catalog.current().version();
    Attempt attempt =
        unconfirmed != null && unconfirmed.through == through
            ? unconfirmed
            : new Attempt(through, version);
    unconfirmed = attempt;
    long call = ++calls;
    lead.later(PATIENCE_MILLIS + REPEAT_MILLIS, () -> forgetUnlessRepeated(call));
    await(ahead.end().position(), attempt, version, PATIENCE_MILLIS, done);
  }

  /**
   * A depot that has closed every stream for ever will be switched off too, whichever call did it.
   */
  void recordDeparture() {
    List<Mark> marks = log.prefix(log.committed()).marks();
    Site site = requireNonNull(catalog.current().sites().get(depot));
    if (recordingDeparture
        || marks.isEmpty()
        || marks.stream().anyMatch(mark -> mark.through() != Time.FOR_EVER)
        || site.isWrittenOff()
        || site.status()
            .closedAhead()
            .filter(held -> held.through() == Time.FOR_EVER)
            .isPresent()) {
      return;
    }
    recordingDeparture = true;
    catalog.propose(
        new Change.CloseAhead(depot, summary(Time.FOR_EVER)),
        _ ->
            lead.later(
                PATIENCE_MILLIS,
                () -> {
                  recordingDeparture = false;
                  recordDeparture();
                }));
  }

  private void forgetUnlessRepeated(long call) {
    unconfirmed = call == calls ? null : unconfirmed;
  }

  private void await(
      long position, Attempt attempt, long versionAtCall, long millisLeft, Consumer<Boolean> done) {
    // While programs keep coming, no checkpoint has them all. Those since the first call then count
    // as added after the depot was switched off.
    boolean keepComing = catalog.current().restartable().anyMatch(one -> one.id() > versionAtCall);
    long version = keepComing ? attempt.version : versionAtCall;
    boolean saved =
        isInCatalog(position)
            && newestPrograms(version).entrySet().stream()
                .allMatch(lane -> hasSaved(lane.getKey(), lane.getValue(), position));
    boolean awaitsPromise = pause.isUnsettled() && PATIENCE_MILLIS - millisLeft < PROMISE_MILLIS;
    if ((saved && !awaitsPromise) || millisLeft <= 0) {
      unconfirmed = saved ? null : unconfirmed;
      done.accept(saved);
      return;
    }
    if (millisLeft % INQUIRY_MILLIS == 0) {
      newestPrograms(version).keySet().forEach(lane -> lanes.apply(lane).inquire());
    }
    lead.later(
        LOOK_MILLIS, () -> await(position, attempt, versionAtCall, millisLeft - LOOK_MILLIS, done));
  }

  /** A checkpoint from before a program was added has nothing of the log for that program. */
  private boolean hasSaved(Lane lane, long newestProgram, long position) {
    Saved.Ahead saved = lanes.apply(lane).saved().ahead();
    return saved.position() >= position && saved.lastProgram() >= newestProgram;
  }

  /** For each lane that has programs, the greatest id that is no later than a version. */
  private Map<Lane, Long> newestPrograms(long version) {
    var newest = new TreeMap<Lane, Long>();
    catalog
        .current()
        .restartable()
        .flatMap(run -> Stream.concat(Stream.of(run), run.successor().stream()))
        .forEach(one -> newest.merge(one.lane(), one.id() <= version ? one.id() : 0, Math::max));
    return newest;
  }

  private boolean isInCatalog(long position) {
    return requireNonNull(catalog.current().sites().get(depot))
        .status()
        .closedAhead()
        .filter(held -> held.end().position() >= position)
        .isPresent();
  }

  private ClosedAhead summary(long through) {
    CommittedLog.Prefix all = log.prefix(pause.endOfLog());
    // Any time will do to start from, since every later fact is looked at. This one leaves few.
    long closedBefore = log.prefix(Math.min(log.firstFor(through), all.position())).horizon();
    long latestFact = Math.min(lead.now(), closedBefore);
    long first = log.firstFor(latestFact);
    // One fact with a wrong clock may lie far back. Then nothing is claimed about the facts.
    latestFact = all.position() - first > MOST_ENTRIES_READ ? Time.FOR_EVER : latestFact;
    for (long position = first;
        position < all.position() && latestFact != Time.FOR_EVER;
        position++) {
      Entry entry = log.read(position);
      if ((entry instanceof Entry.Carried carried ? carried.facts() : entry)
          instanceof Entry.Facts(int stream, List<byte[]> rows)) {
        latestFact =
            rows.stream()
                .mapToLong(row -> streams.clock(stream, row))
                .reduce(latestFact, Math::max);
      }
    }
    if (through == Time.FOR_EVER) {
      latestFact = Math.min(latestFact, log.newest(all.position()));
    }
    List<String> joined = all.joins().stream().map(Entry.Join::depot).distinct().toList();
    return new ClosedAhead(
        new LogPoint(all.position(), all.digest()), all.marks(), all.horizon(), joined, latestFact);
  }
}
