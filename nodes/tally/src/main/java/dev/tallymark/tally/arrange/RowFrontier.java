package dev.tallymark.tally.arrange;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowClaim;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Meters;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How much of each depot's log each arrangement of a twin has the rows of. */
final class RowFrontier {
  /** A depot that may go on, and has not for so long, is no longer waited for. */
  private static final long STALL_MILLIS = 10_000;

  private record Chunk(long arrangement, long position, int firstFact) {}

  /** Where and when a backfill began. */
  private record Outset(long position, long millis) {}

  private static final class Source {
    final Map<Long, Outset> outsets = new HashMap<>();

    /** Of the depot's log, while some arrangement is far behind it. */
    long length;

    Coverage coverage = Coverage.nothing();

    /** Where the last seal puts the arrangements that are held, whose rows are on their way in. */
    final Map<Long, Reach> arrived = new HashMap<>();

    /**
     * The depot's flow was ordered when this was the greatest id, and says nothing of later ones.
     */
    long orderedThrough = -1;

    boolean fenced;

    /** By arrangement, since when it has been free to go on, and has stood at one place. */
    final Map<Long, Outset> stalls = new HashMap<>();

    /** Those that the last seal calls far behind, and those of which it says nothing yet. */
    final Set<Long> backfilling = new HashSet<>();

    /** What has come beyond the seals. A new flow sends it again. */
    final Set<Chunk> unsealed = new HashSet<>();
  }

  private final Map<String, Source> sources = new LinkedHashMap<>();

  /** Of all depots together. Null after a change. */
  private @Nullable Set<Long> backfilling;

  Coverage coverage(String depot) {
    return source(depot).coverage;
  }

  /** A new arrangement has nothing of any log. */
  void add(long arrangement) {
    backfilling = null;
    for (Source source : sources.values()) {
      source.coverage = source.coverage.with(ProgramSet.of(List.of(arrangement)), Reach.START);
      if (!source.fenced) {
        source.backfilling.add(arrangement);
      }
    }
  }

  void fence(String depot) {
    backfilling = null;
    source(depot).fenced = true;
    source(depot).backfilling.clear();
  }

  void retain(Collection<Long> arrangements) {
    backfilling = null;
    for (Source source : sources.values()) {
      source.coverage = source.coverage.retain(ProgramSet.of(arrangements));
      source.backfilling.retainAll(arrangements);
    }
  }

  /** A flow from the depot is about to be ordered with the arrangements up to this id. */
  void ordered(String depot, long greatestId) {
    source(depot).orderedThrough = greatestId;
  }

  /** Whether these rows are new. Sets would make repeats harmless, but not free. */
  boolean admit(String depot, Item.Rows rows) {
    return source(depot)
        .unsealed
        .add(new Chunk(rows.arrangement(), rows.position(), rows.firstFact()));
  }

  /** {@code held} are the arrangements that stay where they are, whatever the seal says. */
  void sealed(
      String depot,
      DepotClaim whole,
      Collection<Long> arrangements,
      Set<Long> held,
      long nowMillis) {
    Source source = source(depot);
    RowClaim claim = whole.rows();
    var elsewhere = new TreeMap<>(claim.elsewhere());
    source.arrived.clear();
    held.stream()
        .filter(id -> id <= source.orderedThrough)
        .forEach(
            id -> source.arrived.put(id, elsewhere.getOrDefault(id, whole.coverage().usual())));
    held.forEach(id -> elsewhere.put(id, source.coverage.of(id)));
    elsewhere.keySet().retainAll(arrangements);
    elsewhere.putAll(source.coverage.exceptions().tailMap(source.orderedThrough + 1));
    var newer = new Coverage(whole.coverage().usual(), elsewhere);
    Invariant.check(
        newer.follows(source.coverage, arrangements.size()),
        "an arrangement's seals never go back");
    source.coverage = newer;
    backfilling = null;
    source.backfilling.removeIf(id -> id <= source.orderedThrough && !held.contains(id));
    claim.backfilling().stream().filter(arrangements::contains).forEach(source.backfilling::add);
    source.length = whole.length();
    source.outsets.keySet().retainAll(source.backfilling);
    source.stalls.keySet().retainAll(source.backfilling);
    for (long id : claim.backfilling()) {
      source.outsets.putIfAbsent(id, new Outset(newer.of(id).position(), nowMillis));
    }
    source.unsealed.removeIf(
        chunk ->
            chunk.position < newer.of(chunk.arrangement).position()
                || !arrangements.contains(chunk.arrangement));
  }

  /**
   * Whether {@link #sealed} can take the seal, now or once rows that are held have been appended.
   */
  boolean couldClaim(String depot, DepotClaim whole, Collection<Long> arrangements) {
    Source source = source(depot);
    var elsewhere = new TreeMap<>(whole.rows().elsewhere());
    elsewhere.keySet().retainAll(arrangements);
    elsewhere.putAll(source.coverage.exceptions().tailMap(source.orderedThrough + 1));
    return new Coverage(whole.coverage().usual(), elsewhere)
        .follows(source.coverage, arrangements.size());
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

  /**
   * By arrangement, the earliest close among the depots that are heard, and are far behind. One
   * that is heard but stands still short of its limit, as behind a one-way fault, does not count.
   */
  Long2LongMap slowestBackfills(
      Predicate<String> isHeard, LongUnaryOperator limits, long nowMillis) {
    var slowest = new Long2LongOpenHashMap();
    sources.forEach(
        (depot, source) -> {
          if (!source.backfilling.isEmpty() && isHeard.test(depot)) {
            for (long id : source.backfilling) {
              Reach reach = source.arrived.getOrDefault(id, source.coverage.of(id));
              long close = reach.horizon();
              if (!hasStalled(source, id, reach, limits.applyAsLong(id), nowMillis)) {
                slowest.put(id, Math.min(close, slowest.getOrDefault(id, close)));
              }
            }
          }
        });
    return slowest;
  }

  private static boolean hasStalled(
      Source source, long arrangement, Reach reach, long limit, long nowMillis) {
    if (reach.horizon() >= limit) {
      source.stalls.remove(arrangement);
      return false;
    }
    if (source.stalls.get(arrangement) instanceof Outset since
        && since.position == reach.position()) {
      return nowMillis - since.millis > STALL_MILLIS;
    }
    source.stalls.put(arrangement, new Outset(reach.position(), nowMillis));
    return false;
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
      source(in.text()).coverage = Coverage.read(in);
    }
    retain(arrangements);
  }

  private Source source(String depot) {
    return sources.computeIfAbsent(depot, _ -> new Source());
  }
}
