package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.lookback.Candidates.Basis;
import dev.tallymark.analyzer.lookback.Candidates.Candidate;
import dev.tallymark.analyzer.lookback.Candidates.Way;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The deadlines that one version would have if no negated table, as of holidays, ruled any out. */
final class Holidays {
  private final Candidates version;
  private final List<Way> unlisted;
  private final Set<Object> turns = new HashSet<>();
  private final Map<Object, List<Candidate>> gaps = new HashMap<>();

  Holidays(Candidates version, List<Way> ways) {
    this.version = version;
    unlisted = new ArrayList<>(ways);
  }

  /** A turn is known by its tick, so a holiday stays one if the hour changes too. */
  boolean wouldHave(List<Candidate> others) {
    list();
    return others.stream().allMatch(one -> turns.contains(one) || turns.contains(turnOf(one)));
  }

  /** One series with the rows that are ruled out of it, in the order of their deadlines. */
  List<Candidate> filledIn(List<Candidate> series) {
    list();
    Set<?> rows = DeadlinePairs.grouped(series, Candidate::row).keySet();
    return Stream.concat(
            series.stream(),
            gaps.getOrDefault(series.getFirst().series(), List.of()).stream()
                .filter(one -> !rows.contains(one.row())))
        .distinct()
        .sorted(Comparator.comparingLong(Candidate::deadline))
        .toList();
  }

  /** A negation that leaves a rule nothing of a series picks another rule, and makes no gap. */
  private void list() {
    for (Way way : unlisted) {
      var own = new HashSet<>(version.of(way).orElse(List.of()));
      Set<Object> series = DeadlinePairs.grouped(own, Candidate::series).keySet();
      for (Candidate one : version.withoutExceptions(way).orElse(List.of())) {
        turns.add(way.basis() == Basis.TICKS ? turnOf(one) : one);
        if (!own.contains(one) && series.contains(one.series())) {
          gaps.computeIfAbsent(one.series(), _ -> new ArrayList<>()).add(one);
        }
      }
    }
    unlisted.clear();
  }

  private static Object turnOf(Candidate one) {
    return List.of(one.series(), one.tick());
  }
}
