package dev.tallymark.oracle;

import java.util.List;

/** Something that happens at a depot. */
public sealed interface Event permits Fact, Event.Close {
  long NEVER = Long.MIN_VALUE;
  long FOR_EVER = Long.MAX_VALUE;

  String stream();

  String depot();

  record Close(String stream, String depot, long through) implements Event {
    @Override
    public String toString() {
      return depot + " closes " + stream + (through == FOR_EVER ? " for ever" : " at " + through);
    }
  }

  /** The distinct facts among some events. */
  static List<Fact> facts(List<Event> events) {
    return events.stream().filter(Fact.class::isInstance).map(Fact.class::cast).distinct().toList();
  }

  /** The greatest finite close among some events, which is how far ticks hold. */
  static long horizon(List<Event> events) {
    long horizon = NEVER;
    for (Event event : events) {
      if (event instanceof Close close && close.through() != FOR_EVER) {
        horizon = Math.max(horizon, close.through());
      }
    }
    return horizon;
  }
}
