package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import java.util.function.Consumer;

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
    underWay++;
    cluster.world().after(millis, () -> attempt(change, then));
  }

  private void attempt(Change change, Consumer<Fleet> then) {
    boolean[] over = {false};
    Runnable again =
        () -> {
          if (!over[0]) {
            over[0] = true;
            cluster.world().after(100, () -> attempt(change, then));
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
                        Violation.check(
                            outcome != Outcome.REFUSED, "a good change is not refused", change);
                        Fleet fleet = node.catalog().current();
                        cluster
                            .world()
                            .after(
                                0,
                                () -> {
                                  then.accept(fleet);
                                  underWay--;
                                });
                      }
                    }));
  }
}
