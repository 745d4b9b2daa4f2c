package dev.tallymark.tally.answers;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * When the versions of a program begin, by their numbers. An answer that follows from no fact has
 * no stamp, but only a progress past the start of its version says that it has been given.
 *
 * @param overridden the versions that are in force at no time after the program's start
 */
record VersionStarts(NavigableMap<Integer, Long> starts, Set<Integer> overridden) {
  static final VersionStarts NONE = new VersionStarts(new TreeMap<>(), Set.of());

  /** No fact has an earlier clock. */
  static final long FIRST_CLOCK = -LookBack.LAST_CLOCK;

  /**
   * An earlier build let a version answer that was then overridden before it began, at some nodes
   * only, and any later one may owe the same row. So it counts as beginning with the last.
   */
  static VersionStarts of(Deployment program) {
    long start = waitsForStart(program) ? program.requestedStart().start() : Time.NEVER;
    var starts = new TreeMap<Integer, Long>();
    var overridden = new HashSet<Integer>();
    long until = Time.FOR_EVER;
    for (ProgramVersion version : program.history().reversed()) {
      long from = Math.max(version.from(), start);
      if (from >= until) {
        overridden.add(version.number());
      }
      starts.put(version.number(), from < until ? from : last(starts));
      until = Math.min(until, version.from());
    }
    return new VersionStarts(starts, overridden);
  }

  /**
   * A question that starts in the future may read a table that is only scheduled, or that another
   * will have replaced by then. One that ends before its start would wait in vain.
   */
  private static boolean waitsForStart(Deployment program) {
    RunScope scope = program.startPoint().scope();
    return QuestionName.parse(program.name())
        .map(
            _ ->
                !QuestionName.isProbe(program)
                    && (!scope.tables().isEmpty()
                        || program.requestedStart().start() <= scope.until()))
        .orElse(true);
  }

  /** It errs on the late side for a version that the catalog has forgotten, or not told of yet. */
  long firstInstant(int version) {
    Map.Entry<Integer, Long> known = starts.ceilingEntry(version);
    long from = known == null ? Time.FOR_EVER : known.getValue();
    return from == Time.NEVER || from == Time.FOR_EVER ? from : from + 1;
  }

  /** A version that has given an answer from its tables alone must be in force up to this time. */
  long heldThrough(int version) {
    long first = firstInstant(version);
    return first == Time.FOR_EVER ? Time.NEVER : Math.max(first, FIRST_CLOCK);
  }

  /** One that the catalog has forgotten began long ago. */
  boolean hasBegun(int version, long time) {
    return starts.get(version) instanceof Long from
        ? from <= time && !overridden.contains(version)
        : starts.ceilingKey(version) != null;
  }

  /** The latest {@link #heldThrough} of the versions that have begun by a time. */
  long heldThroughBy(long time) {
    return starts.keySet().stream()
        .filter(version -> hasBegun(version, time))
        .mapToLong(this::heldThrough)
        .max()
        .orElse(Time.NEVER);
  }

  private static long last(NavigableMap<Integer, Long> starts) {
    return starts.isEmpty() ? Time.FOR_EVER : starts.lastEntry().getValue();
  }
}
