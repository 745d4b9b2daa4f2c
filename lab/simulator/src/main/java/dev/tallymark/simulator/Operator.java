package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.RestartOutcome;
import dev.tallymark.tally.RestartRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the catalog as a client would: at any tally node, again and again until it is sure. */
final class Operator {
  private static final long PATIENCE_MILLIS = 7_000;

  private static final int MOST_TWINS = 4;

  private final Cluster cluster;
  private final Dice dice;

  /** The programs under way whose last reply was that their name's removal is on too few disks. */
  private final Set<String> waitingForName = new HashSet<>();

  private int underWay;
  private int callsUnderWay;

  Operator(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
  }

  boolean isIdle() {
    return underWay == 0 && callsUnderWay == 0;
  }

  /** Whether only those of {@link #call} are left, which may have to wait for a silent depot. */
  boolean hasMadeItsChanges() {
    return underWay == 0;
  }

  /** The same, but for those that use a name again, which takes half of the open sites. */
  boolean waitsOnlyForNames() {
    return underWay == waitingForName.size();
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

  /**
   * Evaluates a program afresh from its last progress. Unlike the HTTP interface it mostly does so
   * even if that spares no fact, since few random programs have bounded windows.
   */
  void restart(
      long millis,
      Deployment program,
      Function<Optional<CompiledProgram>, Change> change,
      Consumer<Fleet> then,
      Consumer<Fleet> tooLate) {
    underWay++;
    var asked = new AtomicBoolean();
    Consumer<Long> from =
        progress -> {
          if (!asked.getAndSet(true)) {
            Optional<CompiledProgram> later =
                progress <= program.startPoint().start()
                    ? Optional.empty()
                    : CompiledProgram.compile(
                            program, cluster.genesis(), program.startAfter(progress))
                        .filter(it -> program.readsMoreThan(it) || dice.percent(70));
            attempt(change.apply(later), then, tooLate);
          }
        };
    World world = cluster.world();
    world.after(
        millis,
        () -> {
          Machine<Node.AtTally> machine = dice.among(cluster.tallies());
          world.after(machine.isUp() ? PATIENCE_MILLIS : 0, () -> from.accept(Time.NEVER));
          machine.call(
              node ->
                  node.tally()
                      .savedProgress(
                          program, progress -> world.after(0, () -> from.accept(progress))));
        });
  }

  /** Makes a request about a program as the HTTP interface does, until some node is sure of it. */
  void request(
      long millis,
      Deployment program,
      Consumer<RestartRequest> request,
      Consumer<RestartOutcome> then) {
    this.<RestartOutcome>call(
        millis,
        (node, done) ->
            node.catalog()
                .refresh(
                    fresh -> {
                      if (!fresh) {
                        done.accept(new RestartOutcome.Unknown());
                      } else if (node.catalog()
                              .current()
                              .withOrigin(program.origin())
                              .findAny()
                              .orElse(null)
                          instanceof Deployment now) {
                        request.accept(
                            new RestartRequest(
                                node.tally(), node.catalog(), this::planFromProgress, now, done));
                      } else {
                        done.accept(new RestartOutcome.Gone());
                      }
                    }),
        outcome -> !(outcome instanceof RestartOutcome.Unknown),
        then);
  }

  private void planFromProgress(
      Deployment run, long progress, Consumer<Optional<CompiledProgram>> then) {
    then.accept(
        CompiledProgram.compile(run, cluster.genesis(), run.startAfter(progress))
            .filter(run::readsMoreThan));
  }

  /**
   * By some version of the catalog between the call and the one that the node had when it replied.
   */
  private boolean wasRightlyRefused(
      Change change, long asked, Fleet atReply, Optional<String> unplannable) {
    if (change instanceof Change.AddProgram add && unplannable.isPresent()) {
      // Its versions may read further back than the plan that it came with.
      return unplannable.get().contains("expired")
          && !cluster.newestFleet().retention().hasAllSince(add.startPoint().firstFact());
    }
    return cluster
        .fleets()
        .subMap(asked, true, Math.max(asked, atReply.version()), true)
        .values()
        .stream()
        .anyMatch(fleet -> mayBeRefused(change, fleet));
  }

  private boolean mayBeRefused(Change change, Fleet fleet) {
    return switch (change) {
      case Change.AddProgram add -> !fleet.retention().hasAllSince(add.since());
      case Change.ResumeProgram resume -> cannotStartAfresh(resume.id(), resume.compiled(), fleet);
      case Change.ReplanProgram replan ->
          cannotStartAfresh(replan.id(), Optional.of(replan.compiled()), fleet);
      case Change.RemoveTally(String node) ->
          fleet.everyShard().stream().anyMatch(shard -> shard.twins().contains(node));
      case Change.RemoveSpare(String depot, String node) ->
          !requireNonNull(fleet.sites().get(depot)).spares().contains(node);
      case Change.AddSpare add -> requireNonNull(fleet.sites().get(add.depot())).isWrittenOff();
      case Change.Reshard(List<List<String>> shards) ->
          fleet.generations().leaving().isPresent()
              || WrittenOffSites.of(fleet).isUnderWay()
              || shards.stream()
                  .anyMatch(
                      twins ->
                          !fleet.tallies().containsAll(twins)
                              || twins.size() < Math.min(2, fleet.tallies().size()));
      case Change.TurnResharding(Generation to) -> !fleet.generations().has(to);
      case Change.PlaceShard(Generation generation, int shard, List<String> twins) ->
          !fleet.generations().has(generation)
              || !fleet.tallies().containsAll(twins)
              || Stream.concat(twins.stream(), fleet.shardsOf(generation).get(shard).stream())
                      .distinct()
                      .count()
                  > MOST_TWINS;
      case Change.SetPriority set -> cannotStartAfresh(set.id(), set.compiled(), fleet);
      default -> false;
    };
  }

  private boolean cannotStartAfresh(long id, Optional<CompiledProgram> compiled, Fleet fleet) {
    return fleet
        .restartable()
        .filter(one -> one.id() == id)
        .allMatch(
            one -> {
              long since = compiled.map(it -> it.lookBack().earliest()).orElse(one.since());
              return one.isStranded()
                  || !fleet.retention().hasAllSince(since)
                  || cluster.readsWrittenOffFacts(one.origin(), since, fleet);
            });
  }

  /**
   * Makes a call until a tally node gives a sure reply, as a client of the HTTP interface would.
   */
  <T> void call(
      long millis,
      BiConsumer<Node.AtTally, Consumer<T>> call,
      Predicate<T> isSure,
      Consumer<T> then) {
    callsUnderWay++;
    var over = new AtomicBoolean();
    Consumer<Optional<T>> finish =
        reply -> {
          if (!over.getAndSet(true)) {
            cluster
                .world()
                .after(
                    0,
                    () -> {
                      reply
                          .filter(isSure)
                          .ifPresentOrElse(then, () -> call(300, call, isSure, then));
                      callsUnderWay--;
                    });
          }
        };
    cluster
        .world()
        .after(
            millis,
            () -> {
              Machine<Node.AtTally> machine = dice.among(cluster.tallies());
              cluster
                  .world()
                  .after(
                      machine.isUp() ? 2 * PATIENCE_MILLIS : 0,
                      () -> finish.accept(Optional.empty()));
              machine.call(node -> call.accept(node, reply -> finish.accept(Optional.of(reply))));
            });
  }

  /** The text says why a new program's versions could not be planned. */
  private void propose(
      Node.AtTally node, Change change, BiConsumer<Outcome, Optional<String>> done) {
    if (change instanceof Change.AddProgram add && isOfUnknownSchema(add, node)) {
      // A real node compiles the program itself, and so could not have accepted it yet.
      done.accept(Outcome.UNKNOWN, Optional.empty());
    } else if (change instanceof Change.AddProgram add) {
      Generation generation = node.catalog().current().generation();
      node.tally()
          .add(
              node.catalog(),
              plannedFor(generation, add),
              added -> {
                if (added.outcome() == Outcome.REFUSED
                    && !node.catalog().current().generations().has(generation)) {
                  done.accept(Outcome.UNKNOWN, Optional.empty());
                  return;
                }
                if (!added.uninformed().isEmpty()) {
                  waitingForName.add(add.name());
                }
                done.accept(added.outcome(), added.failure());
              });
    } else {
      node.catalog().propose(change, outcome -> done.accept(outcome, Optional.empty()));
    }
  }

  /** A real node plans a new program for the shards that the fleet has then. */
  private Change.AddProgram plannedFor(Generation generation, Change.AddProgram add) {
    if (generation.isFounding()) {
      return add;
    }
    ProgramOptions options = add.options().withGeneration(generation);
    if (!(options.plan().orElse(null) instanceof StoredPlan plan)) {
      return add.with(options);
    }
    var layout = new Layout.Fleet(generation.count(), options.localWork());
    var source = new Source(add.name(), add.source());
    return add.with(options)
        .with(
            CompiledProgram.compile(
                    cluster.genesis().atRevision(plan.schemaRevision()).schema(),
                    layout,
                    source,
                    add.startPoint())
                .orElseThrow());
  }

  /** Only a program that may read a later table is planned again by the node. */
  private static boolean isOfUnknownSchema(Change.AddProgram add, Node.AtTally node) {
    Fleet fleet = node.catalog().current();
    return fleet.revisions().mayConcern(add.source())
        && add.options().plan().map(StoredPlan::schemaRevision).orElse(0)
            > fleet.schema().revision();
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
    long asked = cluster.newestFleet().version();
    Machine<Node.AtTally> machine = dice.among(cluster.tallies());
    cluster.world().after(machine.isUp() ? PATIENCE_MILLIS : 0, again);
    machine.call(
        node ->
            propose(
                node,
                change,
                (outcome, unplannable) -> {
                  if (outcome == Outcome.UNKNOWN) {
                    again.run();
                  } else if (!over[0]) {
                    over[0] = true;
                    if (change instanceof Change.AddProgram add) {
                      waitingForName.remove(add.name());
                    }
                    Fleet fleet = node.catalog().current();
                    Violation.check(
                        outcome != Outcome.REFUSED
                            || (tooLate != null
                                && wasRightlyRefused(change, asked, fleet, unplannable)),
                        "a good change is not refused",
                        unplannable,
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
