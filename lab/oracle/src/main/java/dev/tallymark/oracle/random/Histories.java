package dev.tallymark.oracle.random;

import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Random facts, interleaved with repeats and with each depot's closes of each stream. */
final class Histories {
  /** How far finite closes go beyond the last clock. */
  private static final int TAIL = 8;

  private static final int AGES = World.LAST + TAIL;

  private record Timed(int moment, Event event) {}

  private final Chance chance;
  private final List<Timed> timeline = new ArrayList<>();
  private final int last;
  private final int end;
  private final int disorder;
  private final int skew;
  private final int eagerness;

  private Histories(Chance chance, int last) {
    this.chance = chance;
    this.last = last;
    end = last + TAIL;
    disorder = chance.among(List.of(0, 2, 6, AGES));
    skew = chance.among(List.of(0, 3, 10, 3 * AGES));
    eagerness = chance.among(List.of(15, 50, 100));
  }

  /** Streams that are not {@code fed} get no facts, and few closes. */
  static List<Event> of(Chance chance, List<Shape> fed, int last) {
    var histories = new Histories(chance, last);
    int density = chance.among(List.of(2, 4, 7)) * last / World.LAST;
    int end = histories.end;
    for (String depot : World.DEPOTS) {
      for (Shape stream : World.ALL_STREAMS) {
        if (fed.contains(stream)) {
          histories.lane(depot, stream, chance.between(0, density));
        } else {
          var close = new Event.Close(stream.name(), depot, chance.between(end / 2, end));
          histories.timeline.add(new Timed(chance.between(-end, end), close));
        }
      }
    }
    List<Event> events = histories.merged();
    if (chance.percent(15)) {
      // With all facts in first, only closes release answers.
      events.sort(Comparator.comparing(event -> event instanceof Event.Close));
    }
    return List.copyOf(events);
  }

  private void lane(String depot, Shape stream, int size) {
    int lag = chance.between(0, skew);
    var facts = new ArrayList<Timed>();
    for (int i = 0; i < size; i++) {
      int clock = chance.between(0, last);
      var fact = World.fact(chance, stream, depot, clock);
      var timed = new Timed(clock + lag + chance.between(0, disorder), fact);
      facts.add(timed);
      timeline.add(timed);
      if (chance.percent(15)) {
        timeline.add(new Timed(timed.moment() + chance.between(1, 2 * AGES), fact));
      }
    }
    if (chance.extreme(8)) {
      // Only a close for ever reaches this fact, so it comes first.
      timeline.add(new Timed(-AGES, World.fact(chance, stream, depot, Extremes.clock(chance))));
    }
    long closed = Event.NEVER;
    for (int moment = lag; moment <= end + lag + disorder; moment++) {
      long through = Math.min(moment - lag - 1, end);
      for (Timed timed : facts) {
        if (timed.moment() >= moment && timed.event() instanceof Fact fact) {
          through = Math.min(through, fact.clock() - 1);
        }
      }
      if (through > closed && chance.percent(eagerness)) {
        closed = through >= last && chance.percent(3) ? Event.FOR_EVER : through;
        timeline.add(new Timed(moment, new Event.Close(stream.name(), depot, closed)));
      }
    }
  }

  // A close at some moment is below all facts of that moment and later, so ties may go either way.
  private List<Event> merged() {
    return chance.shuffled(timeline).stream()
        .sorted(Comparator.comparingInt(Timed::moment))
        .map(Timed::event)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
