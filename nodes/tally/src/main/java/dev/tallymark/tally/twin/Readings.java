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
        evaluations.get(program).filter(one -> !budgets.holdups(one).isEmpty()).isPresent()
            || frontier.streamsWithoutRoom(program).findAny().isPresent();
    return program > evaluations.version()
        ? Optional.empty()
        : Optional.of(
            ofRun(program)
                .plus(new Meters(0, 0, 0, 0, undefinedBeside(program), Meters.Backfill.NONE))
                .withWaitForRoom(waitsForRoom));
  }

  /** Whether the program runs here, and has not yet worked through that time. */
  public boolean isBehind(long program, long progress) {
    return evaluations
        .get(program)
        .filter(one -> one.gauge().read(evaluations.finished(program)) < progress)
        .isPresent();
  }

  /** Empty unless the run is at rest here, and has worked through the question's progress. */
  public Optional<PendingRows> pendingRows(long run, PendingRows.Question question) {
    return evaluations
        .atRest(run)
        .filter(_ -> !isBehind(run, question.progress()))
        .map(evaluation -> PendingRows.of(evaluation, frontier.cuts().of(run), question));
  }

  long undefinedOfRun(long run) {
    return evaluations.meters(run).undefinedResults() + frontier.status().undefinedResults(run);
  }

  private Meters ofRun(long run) {
    return evaluations.meters(run).plus(frontier.status().meters(run));
  }

  /** Of the other runs of the same program. */
  private long undefinedBeside(long run) {
    long origin = evaluations.get(run).map(one -> one.program().origin()).orElse(run);
    return evaluations.all().stream()
        .map(Evaluation::program)
        .filter(other -> other.origin() == origin && other.id() != run)
        .mapToLong(other -> undefinedOfRun(other.id()))
        .sum();
  }

  public TwinView view() {
    List<TwinView.Cost> costs =
        evaluations.all().stream()
            .map(one -> new TwinView.Cost(one.program().id(), one.guard().bill()))
            .toList();
    return new TwinView(caughtUp, evaluations.backlog(), frontier.status().view(), costs);
  }
}
