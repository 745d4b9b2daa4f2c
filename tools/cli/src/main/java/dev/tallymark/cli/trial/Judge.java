package dev.tallymark.cli.trial;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;

/** Holds a test's expectations against what the program does. */
final class Judge {
  /** {@code -} is expected and did not happen; {@code +} happened and was not expected. */
  record Difference(char sign, String what, String why) {}

  /** The first place where a test fails. What follows from it would only be noise. */
  record Failure(int line, List<Difference> differences) {}

  private final Plan plan;
  private final TestFile.Case test;
  private final Run run;
  private final Set<Atom> accounted = new HashSet<>();

  private Judge(Plan plan, TestFile.Case test) {
    this.plan = plan;
    this.test = test;
    run = new Run(plan, test);
  }

  static Optional<Failure> judge(Plan plan, TestFile.Case test) {
    if (test.steps().stream().noneMatch(Step.Expectation.class::isInstance)) {
      throw new Mistake(test.line(), "this test has no `expect`");
    }
    return new Judge(plan, test).judge();
  }

  private Optional<Failure> judge() {
    List<Step> steps = test.steps();
    for (int next = 0; next < steps.size(); ) {
      List<Step> group =
          steps.subList(next, steps.size()).stream()
              .takeWhile(Step.Expectation.class::isInstance)
              .toList();
      if (group.isEmpty()) {
        run.play(steps.get(next++));
        continue;
      }
      List<Difference> differences = compare(group, next);
      if (!differences.isEmpty()) {
        return Optional.of(new Failure(group.getFirst().line(), differences));
      }
      next += group.size();
    }
    return Optional.of(new Failure(steps.getLast().line(), compare(List.of(), steps.size())))
        .filter(last -> !last.differences.isEmpty());
  }

  private List<Difference> compare(List<Step> group, int played) {
    List<Atom> fresh =
        run.answers().keySet().stream().filter(answer -> !accounted.contains(answer)).toList();
    var surprises = new ArrayList<>(fresh);
    var differences = new ArrayList<Difference>();
    for (Step step : group) {
      switch (step) {
        case Step.Answer(_, Atom pattern) -> {
          surprises.removeIf(pattern::matches);
          if (fresh.stream().noneMatch(pattern::matches)) {
            differences.add(new Difference('-', pattern.toString(), whyAbsent(pattern, played)));
          }
        }
        case Step.NotYet(_, Atom pattern) -> {
          surprises.removeIf(pattern::matches);
          whyNotPending(pattern, played)
              .ifPresent(why -> differences.add(new Difference('-', "not yet " + pattern, why)));
        }
        case Step.WaitingFor(_, var depots) when !depots.equals(run.waitingFor()) -> {
          differences.add(new Difference('-', waiting(depots), ""));
          differences.add(new Difference('+', waiting(run.waitingFor()), ""));
        }
        default -> {}
      }
    }
    surprises.forEach(
        answer ->
            differences.add(new Difference('+', answer.toString(), came(answer).orElseThrow())));
    accounted.addAll(fresh);
    return differences;
  }

  private String whyAbsent(Atom pattern, int played) {
    return came(pattern)
        .map(when -> when + ", and an answer comes only once")
        .or(
            () ->
                onceClosed(pattern, played)
                    .map(arrival -> run.lacking(arrival.need()))
                    .map(
                        closes ->
                            closes.isEmpty()
                                ? "waits for a later close"
                                : "waits for " + String.join(" and ", closes)))
        .or(() -> later(pattern).map(arrival -> "comes only after line " + arrival.line()))
        .orElse("does not follow from these facts");
  }

  /** So that a misspelt answer cannot pass for one that has not come. */
  private Optional<String> whyNotPending(Atom pattern, int played) {
    return came(pattern)
        .or(
            () ->
                onceClosed(pattern, played).or(() -> later(pattern)).isPresent()
                    ? Optional.empty()
                    : Optional.of(
                        "would not come even if every depot closed; write `expect nothing`"));
  }

  private Optional<String> came(Atom pattern) {
    return run.arrivalOf(pattern).map(arrival -> "came after line " + arrival.line());
  }

  private Optional<Run.Arrival> onceClosed(Atom pattern, int played) {
    Run other = replay(played);
    other.play(new Step.Close(test.line(), List.of(), List.of(), Time.FOR_EVER));
    return other.arrivalOf(pattern);
  }

  private Optional<Run.Arrival> later(Atom pattern) {
    return replay(test.steps().size()).arrivalOf(pattern);
  }

  private Run replay(int steps) {
    var other = new Run(plan, test);
    test.steps().subList(0, steps).forEach(other::play);
    return other;
  }

  private static String waiting(SortedSet<String> depots) {
    return "waiting for " + (depots.isEmpty() ? "nobody" : String.join(", ", depots));
  }
}
