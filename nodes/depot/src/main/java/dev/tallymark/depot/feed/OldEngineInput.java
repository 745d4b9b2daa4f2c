package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds, through the {@link HistorySpool}, which old facts each of the lagging parts reads. */
final class OldEngineInput {

  private final Works works;
  private final HistorySpool spool;
  private final Collection<StatefulPart> lagging;
  private final Map<Selector, StatefulPart> bySelector = new HashMap<>();

  /** From where the cursor has each part's facts. */
  private final Map<StatefulPart, Long> firsts = new HashMap<>();

  /** By position, what the cursor has given and the pass has yet to come to. */
  private final TreeMap<Long, Map<StatefulPart, BitSet>> matches = new TreeMap<>();

  private @Nullable HistoryCursor cursor;
  private long reached;

  /** {@code lagging} is a live view. */
  OldEngineInput(Works works, HistorySpool spool, Collection<StatefulPart> lagging) {
    this.works = works;
    this.spool = spool;
    this.lagging = lagging;
  }

  /**
   * Whether it has the facts of an entry for these parts, which are all there. If not, the lane
   * gets a turn when a job has finished.
   */
  boolean isReady(long position, long end, Set<StatefulPart> parts, Fuel fuel) {
    HistoryCursor own =
        cursor != null && position >= reached && serves(parts, position) ? cursor : open(position);
    reached = position;
    if (!own.isReady(position, end, fuel)) {
      return false;
    }
    own.read(position, fuel, this::take);
    matches.headMap(position).clear();
    return true;
  }

  /** Which facts of the entry that is ready each part reads. It may name other parts too. */
  Map<StatefulPart, BitSet> matches() {
    return matches.getOrDefault(reached, Map.of());
  }

  /** The first later entry that may have a match. */
  long next() {
    long unread = requireNonNull(cursor).nextAfter(reached);
    return matches.higherKey(reached) instanceof Long known ? Math.min(known, unread) : unread;
  }

  void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
      Stream.of(bySelector, firsts, matches).forEach(Map::clear);
    }
  }

  private boolean serves(Set<StatefulPart> parts, long position) {
    for (StatefulPart part : parts) {
      if (firsts.getOrDefault(part, Long.MAX_VALUE) > position) {
        return false;
      }
    }
    return true;
  }

  private HistoryCursor open(long position) {
    close();
    var wants = new ArrayList<HistoryCursor.Want>();
    for (StatefulPart part : lagging) {
      if (part.position() >= position) {
        bySelector.put(part.input(), part);
        firsts.put(part, part.position());
        wants.add(new HistoryCursor.Want(part.input(), Time.NEVER, part.position()));
      }
    }
    var opened = new HistoryCursor(works, spool, works.shards(), position);
    opened.want(wants);
    cursor = opened;
    return opened;
  }

  private void take(Selector selector, SharedBlock block) {
    StatefulPart part = requireNonNull(bySelector.get(selector));
    PassingFacts.read(
        block,
        (position, rows) ->
            matches
                .computeIfAbsent(position, _ -> new LinkedHashMap<>())
                .computeIfAbsent(part, _ -> new BitSet(0))
                .or(rows));
  }
}
