package dev.tallymark.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** Makes a failing case smaller for as long as it goes on failing. */
public final class Shrinker {
  private final Predicate<Case> fails;
  private Case smallest;

  private Shrinker(Case failing, Predicate<Case> fails) {
    this.smallest = failing;
    this.fails = fails;
  }

  /** {@code fails} is also shown programs that make no sense, and must say no to those. */
  public static Case shrink(Case failing, Predicate<Case> fails) {
    var shrinker = new Shrinker(failing, fails);
    for (Case before = null; !shrinker.smallest.equals(before); ) {
      before = shrinker.smallest;
      shrinker.dropLines();
      shrinker.dropEvents();
      shrinker.dropSubgoals();
    }
    return shrinker.smallest;
  }

  private boolean attempt(Case smaller) {
    if (!fails.test(smaller)) {
      return false;
    }
    smallest = smaller;
    return true;
  }

  private void dropLines() {
    for (int i = (int) smallest.program().lines().count() - 1; i >= 0; i--) {
      var lines = new ArrayList<>(smallest.program().lines().toList());
      lines.remove(i);
      attempt(smallest.withProgram(String.join("\n", lines) + "\n"));
    }
  }

  private void dropEvents() {
    for (int run = Integer.highestOneBit(smallest.history().size()); run > 0; run /= 2) {
      for (int from = 0; from < smallest.history().size(); ) {
        var events = new ArrayList<>(smallest.history());
        events.subList(from, Math.min(from + run, events.size())).clear();
        if (!(isLawful(events) && attempt(smallest.withHistory(events)))) {
          from += run;
        }
      }
    }
  }

  // Dropping a fact must not turn its repeat into a fact that comes after its close.
  private static boolean isLawful(List<Event> events) {
    var seen = new HashSet<Fact>();
    var closes = new HashMap<List<String>, Long>();
    for (Event event : events) {
      var lane = List.of(event.stream(), event.depot());
      switch (event) {
        case Event.Close close -> closes.merge(lane, close.through(), Math::max);
        case Fact fact -> {
          if (seen.add(fact) && fact.clock() <= closes.getOrDefault(lane, Event.NEVER)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  // Tries to drop what follows each comma, and then what precedes it.
  private void dropSubgoals() {
    for (int at = 0; at < smallest.program().length(); at++) {
      String text = smallest.program();
      if (text.charAt(at) != ',') {
        continue;
      }
      String withoutNext = text.substring(0, at) + text.substring(edge(text, at, 1));
      String withoutLast = text.substring(0, edge(text, at, -1) + 1) + text.substring(at + 1);
      if (attempt(smallest.withProgram(withoutNext))) {
        at--;
      } else {
        attempt(smallest.withProgram(withoutLast));
      }
    }
  }

  /** Where the item on one side of a comma ends. */
  private static int edge(String text, int comma, int direction) {
    int depth = 0;
    int at = comma + direction;
    for (; at > 0 && at < text.length() - 1; at += direction) {
      char c = text.charAt(at);
      depth += direction * (c == '(' || c == '{' ? 1 : c == ')' || c == '}' ? -1 : 0);
      boolean separates = c == ',' || text.startsWith(".\n", at) || text.startsWith(":-", at - 1);
      if (depth < 0 || (depth == 0 && separates)) {
        break;
      }
    }
    return at;
  }
}
