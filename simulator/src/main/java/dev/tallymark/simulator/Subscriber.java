package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client of one program's answers. When its connection ends it resumes at any of its nodes. */
final class Subscriber {
  private static final long LOOK_MILLIS = 250;

  private final World world;
  private final Dice dice;
  private final Judge judge;
  private final List<Machine<Node.AtTally>> nodes;
  private final Set<Judge.Row> rows = new HashSet<>();

  /** The chance, at each look, that it drops a connection which is still good. */
  private int restlessness;

  private Optional<String> cursor = Optional.empty();
  private long progress = Time.NEVER;
  private long expiredThrough = Time.NEVER;
  private @Nullable Connection connection;
  private boolean ended;

  Subscriber(World world, Dice dice, Judge judge, List<Machine<Node.AtTally>> nodes) {
    this.world = world;
    this.dice = dice;
    this.judge = judge;
    this.nodes = nodes;
    restlessness = dice.among(List.of(0, 3, 20));
    look();
  }

  Judge judge() {
    return judge;
  }

  Set<Judge.Row> rows() {
    return rows;
  }

  long progress() {
    return progress;
  }

  /** It has been told that answers stamped up to this time are gone. */
  long expiredThrough() {
    return expiredThrough;
  }

  boolean hasEnded() {
    return ended;
  }

  void settleDown() {
    restlessness = 0;
  }

  @Override
  public String toString() {
    return "a subscriber of %s at %s, with progress %d"
        .formatted(
            judge.program().name(),
            connection == null ? "no node" : connection.machine.name(),
            progress);
  }

  private void look() {
    Connection old = connection;
    if (old != null
        && (!old.machine.isUp()
            || old.machine.starts() != old.start
            || dice.percent(restlessness))) {
      connection = null;
      old.act(Tally.Subscription::cancel);
    }
    Machine<Node.AtTally> machine = dice.among(nodes);
    if (connection == null && !machine.isPaused()) {
      machine.call(
          node -> {
            Fleet fleet = node.catalog().current();
            if (judge.isIn(fleet)) {
              connection = new Connection(machine, node.tally());
            } else {
              ended = fleet.version() >= judge.program().id();
            }
          });
    }
    if (!ended) {
      world.after(LOOK_MILLIS, this::look);
    }
  }

  private final class Connection {
    private final Machine<Node.AtTally> machine;
    private final int start;
    private final Tally tally;
    private final Tally.Subscription subscription;
    private final Set<Judge.Row> seen = new HashSet<>();
    private long told = Time.NEVER;
    private boolean syncing;

    Connection(Machine<Node.AtTally> machine, Tally tally) {
      this.machine = machine;
      this.tally = tally;
      start = machine.starts();
      subscription = tally.subscribe(judge.program(), cursor, this::pollSoon);
      pollSoon();
    }

    void act(Consumer<Tally.Subscription> action) {
      if (machine.starts() == start) {
        machine.call(_ -> action.accept(subscription));
      }
    }

    private void pollSoon() {
      world.after(dice.upToOneOf(0, 0, 100), () -> act(_ -> poll()));
    }

    private void poll() {
      if (connection != this || syncing) {
        return;
      }
      List<Tally.Event> events = subscription.poll(dice.among(List.of(1, 3, 100)));
      if (events.isEmpty()) {
        ended |= subscription.ended();
      } else {
        syncing = true;
        subscription.whenDurable(() -> receive(events));
      }
    }

    private void receive(List<Tally.Event> events) {
      syncing = false;
      if (connection != this) {
        return;
      }
      for (Tally.Event event : events) {
        // The rest of a batch may be lost with its connection.
        if (restlessness > 0 && dice.percent(3)) {
          connection = null;
          subscription.cancel();
          return;
        }
        take(event);
      }
      ended |= subscription.ended();
      pollSoon();
    }

    private void take(Tally.Event event) {
      switch (event) {
        case Tally.Answer answer -> {
          Judge.Row row = judge.answered(answer, tally);
          Violation.check(seen.add(row), "no answer comes twice on one connection", row);
          if (rows.add(row)) {
            judge.cameAfter(progress, expiredThrough, row);
          }
        }
        case Tally.Expired(long through, _) -> {
          judge.expired(through);
          expiredThrough = Math.max(expiredThrough, through);
        }
        case Tally.Status status -> status.suspended().ifPresent(judge::suspended);
        case Tally.Progress(long through, _, _) -> {
          Violation.check(
              through >= told, "progress never goes back on one connection", through, told);
          told = through;
          progress = Math.max(progress, through);
        }
      }
      if (!event.cursor().isEmpty()) {
        cursor = Optional.of(event.cursor());
      }
    }
  }
}
