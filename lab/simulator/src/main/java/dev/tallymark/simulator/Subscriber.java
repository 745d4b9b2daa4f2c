package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client of one program's answers. When its connection ends it resumes at any of its nodes. */
final class Subscriber {
  private static final long LOOK_MILLIS = 250;

  /** A cursor names no more answers that ran ahead of its progress. */
  private static final int MOST_NAMED = 512;

  private record Receipt(long stamp, int version) {}

  private final World world;
  private final Dice dice;
  private final Judge judge;
  private final List<Machine<Node.AtTally>> nodes;
  private final Map<Judge.Row, Receipt> rows = new HashMap<>();

  /** The chance, at each look, that it drops a connection which is still good. */
  private int restlessness;

  private Optional<String> cursor = Optional.empty();
  private long progress = Time.NEVER;

  /** The furthest that rested on no write-off. */
  private long fullProgress = Time.NEVER;

  /**
   * The rows that a progress has followed on their own connection, so that cursors know of them.
   */
  private final Set<Judge.Row> known = new HashSet<>();

  private long expiredThrough = Time.NEVER;
  private @Nullable Connection connection;
  private boolean ended;
  private boolean left;
  private List<Subscriber> earlier = List.of();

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
    return rows.keySet();
  }

  long progress() {
    return progress;
  }

  /** It has been told that answers stamped up to this time are gone. */
  long expiredThrough() {
    return expiredThrough;
  }

  /** The answers that it lacks in spite of its progress. Only when all have closed for ever. */
  Stream<Judge.Row> lacking() {
    return judge.promisedBy(fullProgress).filter(this::lacks);
  }

  /** Only when every depot has closed for ever. */
  boolean lacks(Judge.Row row) {
    return !rows.containsKey(row) && !judge.mayHaveExpired(row, expiredThrough);
  }

  /** Whether it lacks that progress, or the end of its stream if its program is removed. */
  boolean awaits(long through) {
    return judge.isRemoved() ? !ended && !left : progress < through;
  }

  boolean hasLeft() {
    return left;
  }

  boolean isAtOneOf(List<Machine<Node.AtTally>> machines) {
    return nodes.stream().anyMatch(machines::contains);
  }

  void leave() {
    if (connection != null) {
      connection.act(Tally.Subscription::cancel);
    }
    connection = null;
    left = true;
  }

  /**
   * It vouches only for the labeled answers that these can no longer be given. Any other answer
   * that none of them gets in time still counts as late.
   */
  void lookBelow(List<Subscriber> others) {
    earlier = others.stream().filter(one -> one.judge.equals(judge)).toList();
  }

  private boolean vouchesFor(Tally.Answer answer) {
    return earlier.stream()
        .allMatch(one -> !answer.need().writtenOff().isEmpty() && answer.stamp() <= one.progress);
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
    if (left) {
      return;
    }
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

  private void checkIsAboveProgress(Judge.Row row, Tally.Answer answer) {
    Violation.check(
        answer.stamp() == Time.NEVER || answer.stamp() > progress,
        "no new answer comes below a progress",
        row,
        answer.stamp(),
        this);
  }

  /** What came before the last progress comes again only in the cases that the interface names. */
  private void checkRepeat(Judge.Row row, Receipt first, Tally.Answer again) {
    boolean covered = again.stamp() != Time.NEVER && again.stamp() <= progress;
    boolean derivedTwice =
        (first.stamp <= progress && again.version() != first.version)
            || (again.stamp() > progress && judge.leastStamp(row) <= progress);
    boolean tooManyAhead =
        rows.values().stream().filter(one -> one.stamp > progress).count() > MOST_NAMED;
    Violation.check(
        !covered && (!known.contains(row) || derivedTwice || tooManyAhead),
        "an answer from before the last progress does not come again",
        row,
        first,
        again.stamp(),
        again.version(),
        this);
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
          Judge.Row row = judge.answered(answer, tally, vouchesFor(answer));
          Violation.check(seen.add(row), "no answer comes twice on one connection", row);
          var receipt = new Receipt(answer.stamp(), answer.version());
          if (rows.putIfAbsent(row, receipt) instanceof Receipt first) {
            checkRepeat(row, first, answer);
          } else {
            judge.cameAfter(fullProgress, expiredThrough, row);
            checkIsAboveProgress(row, answer);
          }
        }
        case Tally.Expired(long through, _) -> {
          judge.expired(through);
          expiredThrough = Math.max(expiredThrough, through);
        }
        case Tally.Status status -> status.suspended().ifPresent(judge::suspended);
        case Tally.Progress(long through, List<String> writtenOff, _) -> {
          Violation.check(
              through >= told, "progress never goes back on one connection", through, told);
          told = through;
          progress = Math.max(progress, through);
          fullProgress = writtenOff.isEmpty() ? Math.max(fullProgress, through) : fullProgress;
          known.addAll(seen);
        }
      }
      if (!event.cursor().isEmpty()) {
        cursor = Optional.of(event.cursor());
      }
    }
  }
}
