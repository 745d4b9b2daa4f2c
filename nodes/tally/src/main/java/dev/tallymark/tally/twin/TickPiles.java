package dev.tallymark.tally.twin;

import dev.tallymark.node.Clock;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/**
 * What follows from a tick may wait in a later stage at any shard. So each twin weighs those
 * stages, and its statements name the programs for which they are not small. A program's {@link
 * TickLimit} goes by the largest of those piles. This affects time and memory, never an answer.
 */
final class TickPiles {
  /** A twin repeats its statement every second. One that is away holds nothing back (I5). */
  private static final long SILENT_MILLIS = 5_000;

  private record Heard(Map<Long, Pile> piles, long atMillis) {}

  private final Evaluations evaluations;
  private final Clock clock;
  private final Map<TwinName, Heard> heard = new LinkedHashMap<>();
  private Map<Long, Pile> own = Map.of();
  private Map<Long, Pile> largest = Map.of();

  TickPiles(Evaluations evaluations, Clock clock) {
    this.evaluations = evaluations;
    this.clock = clock;
  }

  void write(Out out) {
    out.list(own.entrySet(), (one, o) -> o.natural(one.getKey()).natural(one.getValue().ordinal()));
  }

  /** Takes what {@link #write} gave at some twin. */
  void hear(TwinName twin, In in) {
    var piles = new TreeMap<Long, Pile>();
    for (int left = in.index(); left > 0; left--) {
      piles.put(in.natural(), In.among(List.of(Pile.values()), in.index()));
    }
    Heard before =
        piles.isEmpty()
            ? heard.remove(twin)
            : heard.put(twin, new Heard(piles, clock.steadyMillis()));
    if (!piles.equals(before == null ? Map.of() : before.piles)) {
      review();
    }
  }

  /** To be called whenever the engines have worked, and now and then. */
  void review() {
    Map<Long, Pile> found = evaluations.pilesOfLaterStages();
    if (!found.equals(own)) {
      own = new TreeMap<>(found);
      evaluations.noteChange();
    }
    heard.values().removeIf(one -> clock.steadyMillis() - one.atMillis > SILENT_MILLIS);
    BinaryOperator<Pile> larger = BinaryOperator.maxBy(Comparator.naturalOrder());
    heard.values().forEach(one -> one.piles.forEach((id, pile) -> found.merge(id, pile, larger)));
    var programs = new TreeSet<>(largest.keySet());
    programs.addAll(found.keySet());
    programs.forEach(id -> evaluations.followPile(id, found.getOrDefault(id, Pile.SMALL)));
    largest = found;
  }
}
