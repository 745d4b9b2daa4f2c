package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes the catalog as a client would: at any tally node, again and again until it is sure. */
final class Operator {
  private static final long PATIENCE_MILLIS = 7_000;

  private final Cluster cluster;
  private final Dice dice;
  private int underWay;

  Operator(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
  }

  boolean isIdle() {
    return underWay == 0;
  }

  /** Calls back with the fleet as the node that answered had it. */
  void after(long millis, Change change, Consumer<Fleet> then) {
    after(millis, change, then, null);
  }

  /** The same, but it may be refused once facts since the program's {@code since} have expired. */
  void after(long millis, Change change, Consumer<Fleet> then, @Nullable Consumer<Fleet> tooLate) {
    underWay++;
    cluster.world().after(millis, () -> attempt(change, then, tooLate));
  }

  private static boolean needsExpiredFacts(Change change, Fleet fleet) {
    return switch (change) {
      case Change.AddProgram add -> !fleet.retention().hasAllSince(add.since());
      case Change.ResumeProgram resume -> cannotStartAfresh(resume.id(), fleet);
      case Change.ReplanProgram replan -> cannotStartAfresh(replan.id(), fleet);
      case Change.SetPriority set -> cannotStartAfresh(set.id(), fleet);
      default -> false;
    };
  }

  private static boolean cannotStartAfresh(long id, Fleet fleet) {
    return fleet.programs().values().stream()
        .noneMatch(one -> one.id() == id && fleet.retention().hasAllSince(one.since()));
  }

  private void attempt(Change change, Consumer<Fleet> then, @Nullable Consumer<Fleet> tooLate) {
    boolean[] over = {false};
    Runnable again =
        () -> {
          if (!over[0]) {
            over[0] = true;
            cluster.world().after(100, () -> attempt(change, then, tooLate));
          }
        };
    Machine<Node.AtTally> machine = dice.among(cluster.tallies());
    cluster.world().after(machine.isUp() ? PATIENCE_MILLIS : 0, again);
    machine.call(
        node ->
            node.catalog()
                .propose(
                    change,
                    outcome -> {
                      if (outcome == Outcome.UNKNOWN) {
                        again.run();
                      } else if (!over[0]) {
                        over[0] = true;
                        Fleet fleet = node.catalog().current();
                        Violation.check(
                            outcome != Outcome.REFUSED
                                || (tooLate != null && needsExpiredFacts(change, fleet)),
                            "a good change is not refused",
                            change);
                        cluster
                            .world()
                            .after(
                                0,
                                () -> {
                                  requireNonNull(outcome == Outcome.REFUSED ? tooLate : then)
                                      .accept(fleet);
                                  underWay--;
                                });
                      }
                    }));
  }
}
