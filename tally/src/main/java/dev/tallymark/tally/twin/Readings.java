package dev.tallymark.tally.twin;

import dev.tallymark.engine.Engine;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.TwinView;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a twin can tell of itself and its programs when it is asked. It changes nothing. */
public final class Readings {
  private final Genesis genesis;
  private final Frontier frontier;
  private final Evaluations evaluations;
  private final boolean caughtUp;

  Readings(Genesis genesis, Frontier frontier, Evaluations evaluations, boolean caughtUp) {
    this.genesis = genesis;
    this.frontier = frontier;
    this.evaluations = evaluations;
    this.caughtUp = caughtUp;
  }

  /**
   * Who holds the program's candidates back, here or at the depots. Empty if it is unknown here.
   */
  Optional<List<Tally.Waiting>> waiting(long program) {
    if (program > evaluations.version()) {
      return Optional.empty();
    }
    Cut cut = frontier.cutOf(program);
    Stream<Engine.Holdup> here =
        evaluations.get(program).stream().flatMap(evaluation -> evaluation.holdups(cut));
    return Optional.of(
        Stream.concat(here, frontier.remarks().holdups(program).stream())
            .map(
                holdup ->
                    new Tally.Waiting(
                        holdup.depot(),
                        genesis.schema().streams().get(holdup.stream()).name(),
                        cut.through(holdup.stream(), holdup.depot()),
                        holdup.needed()))
            .toList());
  }

  /** Empty if the program is unknown here. */
  public Optional<Meters> meters(long program) {
    return program > evaluations.version()
        ? Optional.empty()
        : Optional.of(evaluations.meters(program).plus(frontier.meters(program)));
  }

  public TwinView view() {
    List<TwinView.Cost> costs =
        evaluations.all().stream()
            .map(one -> new TwinView.Cost(one.program().id(), one.leash().bill()))
            .toList();
    return new TwinView(caughtUp, evaluations.backlog(), frontier.view(), costs);
  }
}
