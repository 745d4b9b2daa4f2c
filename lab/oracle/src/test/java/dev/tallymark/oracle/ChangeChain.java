package dev.tallymark.oracle;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A program, and the edits and tables that are put while one history plays.
 *
 * @param steps the first is the deployment, which begins at the program's start
 * @param retention for how long facts are kept
 */
record ChangeChain(String name, Reading reading, List<Step> steps, OptionalLong retention) {
  record Step(Case version, Beginning beginning) {}

  static ChangeChain of(String name, Reading reading, Case first) {
    return of(name, reading, first, Event.NEVER);
  }

  static ChangeChain of(String name, Reading reading, Case first, long start) {
    var deployment = new Step(first, Beginning.at(start));
    return new ChangeChain(name, reading, List.of(deployment), OptionalLong.empty());
  }

  /** One to three times for changes. Now and then the last is followed at once by another. */
  static List<Long> times(SplittableRandom random, long first, long end) {
    int count = List.of(1, 1, 2, 3).get(random.nextInt(4));
    var times =
        new ArrayList<>(random.longs(count, first, end).distinct().sorted().boxed().toList());
    if (random.nextInt(4) == 0) {
      times.add(times.getLast() + random.nextLong(1, 3));
    }
    return times;
  }

  ChangeChain then(Case version, Beginning beginning) {
    return with(Stream.concat(steps.stream(), Stream.of(new Step(version, beginning))).toList());
  }

  /** One change in eight finds the program suspended, and one in twenty asks for no hand-over. */
  ChangeChain then(Case version, long at, SplittableRandom random) {
    long earliest = Math.max(steps.getLast().beginning.orderedAt() + 1, at - 30);
    long progress = random.nextInt(8) == 0 ? random.nextLong(earliest, at + 1) : at;
    return then(version, new Beginning(progress, at, random.nextInt(20) > 0, Event.NEVER));
  }

  ChangeChain with(List<Step> others) {
    return new ChangeChain(name, reading, others, retention);
  }

  ChangeChain keepingFactsFor(long millis) {
    return new ChangeChain(name, reading, steps, OptionalLong.of(millis));
  }

  /** The tables that a text does not name are left out. */
  @Override
  public String toString() {
    var lines = new ArrayList<String>();
    retention.ifPresent(millis -> lines.add("facts are kept for " + millis));
    for (Step step : steps) {
      String text = step.version.program();
      lines.add("-- " + step.beginning.toString().replace("" + Event.NEVER, "never"));
      lines.add(text);
      step.version.statics().entrySet().stream()
          .filter(table -> text.matches("(?s).*\\b" + table.getKey() + "[({].*"))
          .forEach(table -> lines.add("   " + table));
    }
    lines.add("-- " + steps.getFirst().version.facts());
    return lines.stream().collect(Collectors.joining("\n", name + "\n", "\n"));
  }

  /** The facts and closes up to a time. */
  static List<Event> through(long last, List<Event> history, Schema schema) {
    return history.stream()
        .filter(
            event ->
                switch (event) {
                  case Event.Close close -> close.through() <= last;
                  case Fact fact -> {
                    int clock = schema.find(fact.stream()).orElseThrow().indexOf(Column.Role.CLOCK);
                    yield (Long) fact.values().get(clock) <= last;
                  }
                })
        .toList();
  }
}
