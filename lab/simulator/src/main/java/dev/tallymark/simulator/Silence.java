package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One depot falls silent during the faults, and stays so when all else has healed. Every answer
 * that does not need it is then demanded at every tally node (I5).
 */
final class Silence {
  enum Kind {
    CUT_OFF,
    UNHEARD,
    DEAF,
    SWITCHED_OFF,
    /** It closes ahead, and is switched off the moment that it says it may be. */
    HOLIDAY
  }

  /** How things stood when a depot was first asked to close ahead. */
  private record Before(long through, long version, long diskLosses, boolean copiesWereShort) {}

  private record Reader(Judge judge, long progress) {}

  private record Due(List<Integer> revision, Set<Judge.Row> rows) {}

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final Scanner scanner;
  private final DepotRecord depot;
  private final Kind kind;
  private final Consumer<String> tell;
  private final Map<Reader, Due> due = new HashMap<>();
  private Optional<Before> beforeHoliday = Optional.empty();
  private boolean begun;
  private boolean ended;

  Silence(Cluster cluster, Dice dice, Scanner scanner, Kind kind, Consumer<String> tell) {
    this.cluster = cluster;
    this.dice = dice;
    this.scanner = scanner;
    this.kind = kind;
    this.tell = tell;
    world = cluster.world();
    depot = scanner.depot();
  }

  DepotRecord depot() {
    return depot;
  }

  /** {@code through} is the end of the holiday, if it is one. */
  void begin(long through) {
    if (kind == Kind.HOLIDAY) {
      tell.accept(depot.name() + " closes ahead through " + through);
      beforeHoliday =
          Optional.of(
              new Before(
                  through,
                  cluster.newestFleet().version(),
                  cluster.copies().losses(),
                  cluster.copies().areShort()));
      scanner.closeAhead(through, this::fallSilent);
    } else {
      fallSilent();
    }
  }

  boolean isAtTheOnlyOpenSite() {
    return cluster.newestFleet().sites().values().stream()
        .filter(Site::isOpen)
        .map(Site::depot)
        .toList()
        .equals(List.of(depot.name()));
  }

  boolean hasBegun() {
    return begun;
  }

  private void fallSilent() {
    tell.accept(depot.name() + " falls silent: " + kind);
    begun = true;
    if (kind == Kind.SWITCHED_OFF || kind == Kind.HOLIDAY) {
      depot.machines().forEach(Machine::unplug);
    }
    cut();
    // Chance alone too seldom restarts both twins before their next checkpoints.
    if (kind == Kind.HOLIDAY && dice.percent(60)) {
      tell.accept("the tally nodes lose power");
      for (Machine<Node.AtTally> machine : cluster.tallies()) {
        if (machine.isUp()) {
          machine.powerCut();
          world.after(dice.upToOneOf(10, 1_000), machine::start);
        }
      }
    }
  }

  /** To be called again after the network has been healed. */
  void cut() {
    world
        .network()
        .lose(
            message ->
                begun
                    && !ended
                    && isAtSite(message.from()) != isAtSite(message.to())
                    && (isAtSite(message.from()) ? kind != Kind.DEAF : kind != Kind.UNHEARD));
  }

  void end() {
    tell.accept(depot.name() + " is back");
    ended = true;
    depot.machines().forEach(Machine::plugIn);
  }

  /** What is due of the facts and closes as they are now, and has not come to a subscriber. */
  Demand demand() {
    return new Demand(
        heardThrough(Time.NEVER),
        heardThrough(beforeHoliday.map(Before::through).orElse(Time.NEVER)));
  }

  private Heard heardThrough(long time) {
    return Heard.of(cluster, one -> one.equals(depot) ? time : Time.FOR_EVER);
  }

  void report(Map<String, Long> seen) {
    seen.put(
        kind == Kind.HOLIDAY
            ? "answers demanded during a holiday"
            : "answers demanded during a silence",
        due.values().stream().mapToLong(one -> one.rows.size()).sum());
  }

  final class Demand {
    private final Heard fromOthers;
    private final Heard fromAll;

    private Demand(Heard fromOthers, Heard fromAll) {
      this.fromOthers = fromOthers;
      this.fromAll = fromAll;
    }

    /** A subscriber that has been told of an expiry cannot know what it has missed. */
    Stream<String> unmetFor(Subscriber subscriber) {
      Judge judge = subscriber.judge();
      if (judge.isRemoved()) {
        return Stream.empty();
      }
      long closed = fromAll.through(name -> !cluster.isWrittenOff(name));
      if (subscriber.progress() < closed && hasSavedHoliday(judge)) {
        return Stream.of(subscriber + " is short of " + closed);
      }
      return dueFor(judge, judge.models().lastBeginningBy(subscriber.progress())).stream()
          .filter(
              row -> !subscriber.rows().contains(row) && subscriber.expiredThrough() == Time.NEVER)
          .map(row -> row + " is missing for " + subscriber);
    }

    private Set<Judge.Row> dueFor(Judge judge, long progress) {
      boolean saved = hasSavedHoliday(judge);
      List<Integer> revision =
          Stream.concat(judge.models().revision().stream(), Stream.of(saved ? 1 : 0)).toList();
      return due.compute(
              new Reader(judge, progress),
              (_, known) ->
                  known != null && known.revision.equals(revision)
                      ? known
                      : new Due(
                          revision, judge.models().dueFrom(saved ? fromAll : fromOthers, progress)))
          .rows;
    }
  }

  /** Whether the program ran before the close ahead, on the twins and disks that still run it. */
  private boolean hasSavedHoliday(Judge judge) {
    if (!(beforeHoliday.orElse(null) instanceof Before before)) {
      return false;
    }
    Fleet fleet = cluster.newestFleet();
    return !before.copiesWereShort
        && before.diskLosses == cluster.copies().losses()
        && cluster.fleets().tailMap(before.version).values().stream()
            .allMatch(since -> since.everyShard().equals(fleet.everyShard()))
        && fleet.programs().get(judge.program().name()) instanceof Deployment program
        && program.runs().allMatch(run -> run.id() <= before.version);
  }

  private boolean isAtSite(String node) {
    return cluster.depotOf(node).filter(depot::equals).isPresent();
  }
}
