package dev.tallymark.tally.twin;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Runaway;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds who holds one program's candidates back, on this twin or at the depots. */
final class WaitingSearch implements WaitingReplies.Search {
  private final Schema schema;
  private final Frontier frontier;
  private final Evaluations evaluations;
  private final ProgramBudgets budgets;
  private final long program;
  private final String author;
  private List<Engine.HoldupSearch> stages;
  private int stagesDone;

  private WaitingSearch(
      Schema schema,
      Frontier frontier,
      Evaluations evaluations,
      ProgramBudgets budgets,
      long program) {
    this.schema = schema;
    this.frontier = frontier;
    this.evaluations = evaluations;
    this.budgets = budgets;
    this.program = program;
    Optional<Evaluation> running = evaluations.get(program);
    author = running.map(one -> one.program().author()).orElse("");
    stages = running.map(Evaluation::beginHoldups).orElse(List.of());
  }

  /** Empty if the program is newer than this twin. */
  static Optional<WaitingReplies.Search> begin(
      Schema schema,
      Frontier frontier,
      Evaluations evaluations,
      ProgramBudgets budgets,
      long program) {
    return program > evaluations.version()
        ? Optional.empty()
        : Optional.of(new WaitingSearch(schema, frontier, evaluations, budgets, program));
  }

  @Override
  public String author() {
    return author;
  }

  @Override
  public boolean run(long fuel) {
    List<Engine.HoldupSearch> searches = searches();
    while (stagesDone < searches.size()
        && attempt(() -> searches.get(stagesDone).run(fuel), true)) {
      stagesDone++;
    }
    return stagesDone >= searches.size();
  }

  @Override
  public List<Tally.Waiting> depots() {
    Cut cut = frontier.cuts().of(program);
    return Stream.of(
            searches().stream()
                .flatMap(
                    search ->
                        attempt(() -> search.holdups(cut), List.<Engine.Holdup>of()).stream()),
            evaluations.get(program).stream().flatMap(one -> one.tickHoldups(cut).stream()),
            evaluations.get(program).stream().flatMap(one -> budgets.holdups(one).stream()),
            frontier.remarks().holdups(program).stream())
        .flatMap(holdups -> holdups)
        .map(
            holdup ->
                new Tally.Waiting(
                    holdup.depot(),
                    schema.streams().get(holdup.stream()).name(),
                    cut.through(holdup.stream(), holdup.depot()),
                    holdup.needed()))
        .toList();
  }

  /**
   * A search evaluates rules ahead of their time, and so can pass a bound of the engine. That ends
   * the search alone: a question must not end the node, or suspend somebody else's program.
   */
  private <T> T attempt(Supplier<T> step, T otherwise) {
    try {
      return step.get();
    } catch (Runaway | StackOverflowError _) {
      stages = List.of();
      return otherwise;
    }
  }

  /** The engines of a program that has been removed or suspended must not be touched again. */
  private List<Engine.HoldupSearch> searches() {
    return evaluations.get(program).isPresent() ? stages : List.of();
  }
}
