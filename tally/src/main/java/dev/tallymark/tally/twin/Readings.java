package dev.tallymark.tally.twin;

import dev.tallymark.tally.Meters;
import dev.tallymark.tally.view.TwinView;
import java.util.List;
import java.util.Optional;

/** What a twin can tell of itself and its programs when it is asked. It changes nothing. */
public final class Readings {
  private final Frontier frontier;
  private final Evaluations evaluations;
  private final ProgramBudgets budgets;
  private final boolean caughtUp;

  Readings(Frontier frontier, Evaluations evaluations, ProgramBudgets budgets, boolean caughtUp) {
    this.frontier = frontier;
    this.evaluations = evaluations;
    this.budgets = budgets;
    this.caughtUp = caughtUp;
  }

  /** Empty if the program is unknown here. */
  public Optional<Meters> meters(long program) {
    boolean waitsForRoom =
        evaluations.get(program).filter(one -> !budgets.holdups(one).isEmpty()).isPresent();
    return program > evaluations.version()
        ? Optional.empty()
        : Optional.of(
            evaluations
                .meters(program)
                .plus(frontier.status().meters(program))
                .withWaitForRoom(waitsForRoom));
  }

  public TwinView view() {
    List<TwinView.Cost> costs =
        evaluations.all().stream()
            .map(one -> new TwinView.Cost(one.program().id(), one.leash().bill()))
            .toList();
    return new TwinView(caughtUp, evaluations.backlog(), frontier.status().view(), costs);
  }
}
