package dev.tallymark.tally.arrange;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Meters;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How much of each depot's log each arrangement of a twin has the rows of. The live flow and the
 * backfills all say what is true, so the furthest place holds.
 */
final class RowFrontier {

  private record Chunk(long arrangement, long position, int firstFact) {}

  /** Where and when a backfill began. */
  private record Outset(long position, long millis) {}

  private static final class Source {
    final Map<Long, Outset> outsets = new HashMap<>();

    /** Of the depot's log, while some arrangement is far behind it. */
    long length;

    Coverage coverage = Coverage.nothing();

    /** What the live flow last claimed, or else what it was opened with. */
    Coverage claimed = coverage;

    /** The depot's flow was ordered with these, and says nothing of others. */
    ProgramSet ordered = ProgramSet.NONE;

    boolean fenced;

    /** Those that only a backfill can move. */
    ProgramSet stranded = ProgramSet.NONE;

    /** Those whose backfills have ended, until the live flow has heard where. */
    ProgramSet handedOver = ProgramSet.NONE;

    /** Those that the last seal calls far behind, and those of which it says nothing yet. */
    final Set<Long> backfilling = new HashSet<>();

    /** What has come beyond the seals. A new flow sends it again. */
    final Set<Chunk> unsealed = new HashSet<>();

    void place(long arrangement, Reach reach) {
      coverage = coverage.with(ProgramSet.of(List.of(arrangement)), reach);
      claimed = claimed.with(ProgramSet.of(List.of(arrangement)), reach);
    }

    /** Where a seal puts the arrangements. Those that were not ordered stay where they are (I3). */
    Coverage claimedBy(DepotClaim seal, Collection<Long> arrangements) {
      if (seal.rows().elsewhere().isEmpty() && ordered.containsAll(arrangements)) {
        return Coverage.level(seal.coverage().usual());
      }
      var elsewhere = new TreeMap<>(seal.rows().elsewhere());
      elsewhere.keySet().retainAll(arrangements);
      for (long id : arrangements) {
        if (!ordered.has(id)) {
          elsewhere.put(id, coverage.of(id));
        }
      }
      return new Coverage(seal.coverage().usual(), elsewhere);
    }
  }

  private final Map<String, Source> sources = new LinkedHashMap<>();

  /** Of all depots together. Null after a change. */
  private @Nullable Set<Long> backfilling;

  private long mostFacts;

  Coverage coverage(String depot) {
    return source(depot).coverage;
  }

  /** A new arrangement has nothing of any log. */
  void add(long arrangement) {
    backfilling = null;
    for (Source source : sources.values()) {
      source.place(arrangement, Reach.START);
      if (!source.fenced) {
        source.backfilling.add(arrangement);
      }
    }
  }

  /** The arrangement needs nothing of the log before that. The flow must then be opened anew. */
  void skip(String depot, long arrangement, Reach reach) {
    source(depot).place(arrangement, reach);
  }

  void fence(String depot) {
    backfilling = null;
    source(depot).fenced = true;
    source(depot).backfilling.clear();
    source(depot).stranded = ProgramSet.NONE;
  }

  void retain(Collection<Long> arrangements) {
    backfilling = null;
    for (Source source : sources.values()) {
      source.coverage = source.coverage.retain(ProgramSet.of(arrangements));
      source.claimed = source.claimed.retain(ProgramSet.of(arrangements));
      source.backfilling.retainAll(arrangements);
      source.stranded = source.stranded.filter(arrangements::contains);
    }
  }

  /** A flow from the depot is about to be ordered with these arrangements. */
  void ordered(String depot, ProgramSet arrangements) {
    source(depot).ordered = arrangements;
  }

  /** One that no flow has been ordered with has as much of each log as the hindmost of others. */
  void inherit(long arrangement, List<Long> others) {
    backfilling = null;
    for (Source source : sources.values()) {
      Reach least =
          others.stream()
              .map(source.coverage::of)
              .min(Comparator.comparingLong(Reach::position))
              .orElseThrow();
      source.place(arrangement, least);
      if (Collections.disjoint(source.backfilling, others)) {
        source.backfilling.remove(arrangement);
      }
    }
  }

  boolean isAsFar(long arrangement, long other) {
    return sources.values().stream()
        .noneMatch(source -> source.coverage.of(other).isAfter(source.coverage.of(arrangement)));
  }

  int depotCount() {
    return sources.size();
  }

  long mostFacts() {
    return mostFacts;
  }

  /** Whether these rows are new. Sets would make repeats harmless, but not free. */
  boolean admit(String depot, Item.Rows rows) {
    return source(depot)
        .unsealed
        .add(new Chunk(rows.arrangement(), rows.position(), rows.firstFact()));
  }

  /** The live flow is being opened, with every arrangement where it now is. */
  void opened(String depot) {
    source(depot).claimed = source(depot).coverage;
  }

  /** Takes a seal of the live flow. */
  void sealed(String depot, DepotClaim seal, Collection<Long> arrangements, long nowMillis) {
    Source source = source(depot);
    Coverage claimed = source.claimedBy(seal, arrangements);
    Invariant.check(
        claimed.follows(source.claimed, arrangements.size()),
        "an arrangement's seals never go back");
    source.claimed = claimed;
    source.coverage = claimed.advance(source.coverage.listed(), source.coverage);
    ProgramSet behind =
        ProgramSet.of(seal.rows().backfilling())
            .filter(id -> source.ordered.has(id) && arrangements.contains(id));
    source.handedOver = source.handedOver.intersection(aheadOfLiveFlow(depot));
    source.stranded = behind.without(source.handedOver);
    if (source.backfilling.removeIf(id -> source.ordered.has(id) && !behind.has(id))) {
      backfilling = null;
    }
    if (source.backfilling.addAll(behind)) {
      backfilling = null;
    }
    source.length = seal.length();
    mostFacts = Math.max(mostFacts, claimed.usual().closedFacts());
    source.outsets.keySet().retainAll(source.backfilling);
    for (long id : behind) {
      source.outsets.putIfAbsent(id, new Outset(claimed.of(id).position(), nowMillis));
    }
    source.unsealed.removeIf(
        chunk ->
            chunk.position < claimed.of(chunk.arrangement).position()
                || !arrangements.contains(chunk.arrangement));
  }

  /** Whether {@link #sealed} can take the seal. */
  boolean couldClaim(String depot, DepotClaim seal, Collection<Long> arrangements) {
    Source source = source(depot);
    return source.claimedBy(seal, arrangements).follows(source.claimed, arrangements.size());
  }

  /** Takes a seal of a backfill. */
  void backfilled(String depot, ProgramSet arrangements, Reach reach) {
    Source source = source(depot);
    source.coverage = source.coverage.advance(arrangements, Coverage.level(reach));
  }

  ProgramSet aheadOfLiveFlow(String depot) {
    Source source = source(depot);
    return source
        .coverage
        .listed()
        .filter(id -> source.coverage.of(id).isAfter(source.claimed.of(id)));
  }

  void forgetStranded(String depot, ProgramSet arrangements) {
    Source source = source(depot);
    source.handedOver = source.handedOver.union(arrangements);
    source.stranded = source.stranded.without(arrangements);
  }

  ProgramSet stranded(String depot) {
    return source(depot).stranded;
  }

  /** At any depot. */
  ProgramSet stranded() {
    return sources.values().stream()
        .map(source -> source.stranded)
        .distinct()
        .reduce(ProgramSet.NONE, ProgramSet::union);
  }

  boolean awaitsReply(String depot, ProgramSet arrangements) {
    Source source = source(depot);
    return arrangements.stream()
        .anyMatch(id -> source.backfilling.contains(id) && !source.outsets.containsKey(id));
  }

  long entriesLeft(long arrangement) {
    long left = 0;
    for (Source source : sources.values()) {
      long end = Math.max(source.length, source.coverage.usual().position());
      left += source.fenced ? 0 : Math.max(0, end - source.coverage.of(arrangement).position());
    }
    return left;
  }

  /** The earliest close that the arrangement has of the depots that are heard and far behind. */
  OptionalLong slowestClose(long arrangement, Predicate<String> isHeard) {
    OptionalLong slowest = OptionalLong.empty();
    for (Map.Entry<String, Source> one : sources.entrySet()) {
      long close = one.getValue().coverage.of(arrangement).horizon();
      if (close < slowest.orElse(Time.FOR_EVER)
          && one.getValue().stranded.has(arrangement)
          && isHeard.test(one.getKey())) {
        slowest = OptionalLong.of(close);
      }
    }
    return slowest;
  }

  Set<Long> backfillingAt(String depot) {
    return source(depot).backfilling;
  }

  Meters.Backfill progress(String depot, long arrangement, long nowMillis) {
    Source source = source(depot);
    Reach reach = source.coverage.of(arrangement);
    Outset outset =
        source.outsets.getOrDefault(arrangement, new Outset(reach.position(), nowMillis));
    return new Meters.Backfill(
        1,
        reach.horizon(),
        reach.position() - outset.position,
        Math.max(0, source.length - reach.position()),
        nowMillis - outset.millis);
  }

  Set<Long> backfilling() {
    if (backfilling == null) {
      var all = new HashSet<Long>();
      sources.values().forEach(source -> all.addAll(source.backfilling));
      backfilling = Collections.unmodifiableSet(all);
    }
    return backfilling;
  }

  /** A silent depot or one that has closed ahead does not move the median. */
  long medianClose() {
    long[] closes =
        sources.values().stream()
            .mapToLong(source -> source.coverage.usual().horizon())
            .sorted()
            .toArray();
    return closes.length == 0 ? Time.NEVER : closes[closes.length / 2];
  }

  void write(Out out) {
    out.list(sources.entrySet(), (one, o) -> one.getValue().coverage.write(o.text(one.getKey())));
  }

  void restore(In in, List<Long> arrangements) {
    for (int left = in.index(); left > 0; left--) {
      Source source = source(in.text());
      source.coverage = Coverage.read(in);
      mostFacts = Math.max(mostFacts, source.coverage.usual().closedFacts());
    }
    retain(arrangements);
  }

  private Source source(String depot) {
    return sources.computeIfAbsent(depot, _ -> new Source());
  }
}
