package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeNetwork;
import dev.tallymark.fakes.Machine;
import java.util.List;
import java.util.function.Consumer;

/** One tally node is silent while the depots close. Every shard has a twin on another (I5). */
final class SilentTally {
  private enum Kind {
    SWITCHED_OFF,
    PAUSED,
    CUT_OFF,
    UNHEARD,
    DEAF
  }

  private final Cluster cluster;
  private final Dice dice;
  private final Consumer<String> tell;
  private final Machine<Node.AtTally> silent;
  private Runnable mend = () -> {};

  SilentTally(Cluster cluster, Dice dice, Consumer<String> tell) {
    this.cluster = cluster;
    this.dice = dice;
    this.tell = tell;
    silent = dice.among(cluster.tallies());
  }

  List<Machine<Node.AtTally>> others() {
    return cluster.tallies().stream().filter(machine -> !machine.equals(silent)).toList();
  }

  /** Another node may restart meanwhile. */
  void begin() {
    Kind kind = dice.among(List.of(Kind.values()));
    tell.accept(silent.name() + " falls silent: " + kind);
    FakeNetwork network = cluster.world().network();
    String name = silent.name();
    mend =
        switch (kind) {
          case SWITCHED_OFF -> {
            silent.powerCut();
            yield silent::start;
          }
          case PAUSED -> {
            silent.pause();
            yield silent::resume;
          }
          case CUT_OFF -> network.isolate(List.of(name));
          case UNHEARD ->
              network.lose(message -> message.from().equals(name) && !message.to().equals(name));
          case DEAF ->
              network.lose(message -> message.to().equals(name) && !message.from().equals(name));
        };
    if (dice.percent(50)) {
      Machine<? extends Node> other =
          dice.percent(70) ? dice.among(others()) : dice.among(cluster.machines());
      if (!other.equals(silent)) {
        tell.accept(other.name() + " loses power");
        other.powerCut();
        cluster.world().after(dice.upToOneOf(10, 2_000), other::start);
      }
    }
  }

  void end() {
    tell.accept(silent.name() + " is back");
    mend.run();
  }
}
